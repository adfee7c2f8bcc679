package tv.tiercast.controller.restore;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.controller.node.ClusterView;
import tv.tiercast.controller.operator.Operator;
import tv.tiercast.controller.operator.Settings;
import tv.tiercast.controller.operator.SettingsEdits;
import tv.tiercast.controller.operator.SiteOrigins;
import tv.tiercast.protocol.KeptSettings;
import tv.tiercast.protocol.config.TicketKey;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.protocol.site.SealedCatalog;
import tv.tiercast.protocol.site.SiteKeys;
import tv.tiercast.protocol.site.SiteSettings;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.Platform;

/**
 * Collects what sites hand back to this controller, and commits whatever of it the settings lack. It also begins the
 * generations. Any thread may call it.
 */
public final class LostSettings {
    /** Time for an agent that still has the catalog to connect. */
    private static final long LEDGERS_WAIT_MS = 5_000;

    private static final Logger LOG = LoggerFactory.getLogger(LostSettings.class);
    /** Many sites' offers go in one edit. */
    private static final long GATHER_MS = 50;

    private static final long AFTER_REFUSAL_MS = 1_000;
    private static final int MOST_CATALOGS = 8;

    /** Refused agents dial again as soon as retired keys are trusted, so this leaves time for an election too. */
    private static final long TRUST_LASTS_MS = 60_000;

    private final Platform platform;
    private final Operator operator;
    private final Predicate<Settings> recovering;
    private final @Nullable TicketKey foundingKey;
    private final Loop loop;
    private final List<SealedCatalog> catalogs = new ArrayList<>();
    private final Map<Integer, SiteKeys> sites = new TreeMap<>();
    private final SettledOffers settled = new SettledOffers();
    private final HeardTokenMarks tokenMarks = new HeardTokenMarks();
    private boolean due;
    private boolean working;
    private long waitEndsMs = Long.MAX_VALUE;
    private long waitGeneration;
    private long timedTrust;

    /** Checking seals and editing large settings take a while, so no shard or link may run on the loop. */
    public LostSettings(
            Platform platform,
            Operator operator,
            Predicate<Settings> recovering,
            @Nullable TicketKey foundingKey,
            Loop loop) {
        this.foundingKey = foundingKey;
        this.recovering = recovering;
        this.platform = platform;
        this.operator = operator;
        this.loop = loop;
    }

    /** Has these settings looked at if they need an edit that no site will ask for. */
    public void onSettings(Settings settings) {
        timeTrust(settings.getRetiredKeysTrustedIn());
        if (settings.getGenerationDue()
                || Foundings.isNew(settings)
                || SiteOrigins.isUndated(settings)
                || recovering.test(settings)
                || !Seals.withFoundingKey(settings, foundingKey).equals(settings)) {
            wake();
        }
    }

    private synchronized void timeTrust(long trustedIn) {
        if (trustedIn != 0 && trustedIn != timedTrust) {
            timedTrust = trustedIn;
            loop.execute(() -> loop.schedule(TRUST_LASTS_MS, MILLISECONDS, () -> endTrust(trustedIn)));
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // whatever the outcome, the settings are looked at again
    private void endTrust(long trustedIn) {
        Settings settings = operator.settings();
        if (settings.getRetiredKeysTrustedIn() == trustedIn) {
            commit(settings.toBuilder().clearRetiredKeysTrustedIn().build());
            loop.schedule(AFTER_REFUSAL_MS, MILLISECONDS, () -> endTrust(trustedIn));
        }
    }

    /** Whether the shards may have lost history, and no site counts as unreported yet. */
    public boolean awaitsGeneration() {
        return recovering.test(operator.settings());
    }

    /** Returns whether the agent must wait for an operator to trust the retired key that has sealed it. */
    public boolean onCatalog(SealedCatalog offer, String agent) {
        Settings settings = Seals.withFoundingKey(operator.settings(), foundingKey);
        long version = offer.getConfig().getVersion();
        if (version < SettingsEdits.catalogVersion(settings) || !Foundings.isOurs(offer.getFounding(), settings)) {
            return false;
        }
        if (!Seals.isGenuine(offer, settings)) {
            if (Seals.isGenuine(offer, SettingsEdits.trustingRetiredKeys(settings))) {
                return version > SettingsEdits.catalogVersion(settings);
            }
            LOG.warn(
                    "Ignoring version {} of the channels, which {} has kept: no ticket key of this cluster has sealed it",
                    offer.getConfig().getVersion(),
                    agent);
            return false;
        }
        synchronized (this) {
            if (catalogs.stream().noneMatch(waiting -> waiting.getConfig().getVersion() >= version)) {
                catalogs.add(offer);
                catalogs.sort(Comparator.comparingLong(kept -> kept.getConfig().getVersion()));
                catalogs.subList(0, Math.max(0, catalogs.size() - MOST_CATALOGS))
                        .clear();
                wake();
            }
        }
        return false;
    }

    public boolean isOfAnotherCluster(SiteKeys kept) {
        Settings settings = operator.settings();
        SiteSettings said = KeptSettings.in(kept);
        return said != null && !settings.getFoundingDue() && said.getFounding() != settings.getFounding();
    }

    /** Whether the site may have kept what the settings lack, and only a retired key says so. */
    public boolean needsTrust(int site, SiteKeys kept, ClusterView fleet) {
        SiteSettings said = KeptSettings.in(kept);
        SiteSettings ours = fleet.settingsOf(site);
        return said != null
                && (fleet.originOf(site).hasUnheard()
                        || said.getKeysVersion() > ours.getKeysVersion()
                        || said.getConfigVersion() > ours.getConfigVersion()
                        || said.getOverridesVersion() > ours.getOverridesVersion())
                && Seals.needsTrust(site, kept, Seals.withFoundingKey(fleet.settings(), foundingKey));
    }

    /**
     * Takes keys that differ from those which the site would be sent now.
     *
     * @param unheard the settings wait for the site's word, even if it has kept nothing
     */
    public synchronized void onSite(int site, SiteKeys kept, boolean unheard) {
        boolean news = kept.hasSealed() && !settled.has(site, kept);
        if (unheard || (news && !operator.settings().getFoundingDue())) {
            SiteKeys offer = news ? kept : SiteKeys.getDefaultInstance();
            SiteKeys waiting = sites.get(site);
            if (waiting == null || waiting.getVersion() <= offer.getVersion()) {
                sites.put(site, offer);
            }
            wake();
        }
    }

    /** Takes the marks of revoked API tokens that a site knows. Only the API can tell whose they are. */
    public void onRevokedTokens(List<Long> marks, String agent) {
        tokenMarks.add(agent, marks, Set.copyOf(operator.settings().getRevokedTokensList()));
    }

    public Set<Long> revokedTokens() {
        return tokenMarks.all();
    }

    /** Has the settings looked at soon, as when a generation is due or a node has heard of a revocation. */
    public synchronized void wake() {
        due = true;
        if (!working) {
            working = true;
            loop.execute(() -> loop.schedule(GATHER_MS, MILLISECONDS, this::work));
        }
    }

    /**
     * Whether a site's claim must wait for the settings that its table was planned under, as ours would move or park its
     * viewers. The agent repeats the claim.
     */
    public synchronized boolean delays(FromSite offer, long nowMs) {
        Settings settings = operator.settings();
        if (sites.containsKey(offer.getSite())) {
            return true;
        }
        long configVersion = offer.getTableTerms().getConfigVersion();
        if (configVersion <= SettingsEdits.catalogVersion(settings)) {
            return false;
        }
        // A version above ours may also be one that an earlier generation gave to the same catalog.
        // But a file's has the version 0, and a claim may overtake the catalog that is sure to replace it.
        if (offer.getKeepsCatalog() && SettingsEdits.catalogVersion(settings) != 0) {
            return !catalogs.isEmpty();
        }
        // One wait serves all the sites, so that none can hold up the others with ever higher versions.
        if (waitEndsMs == Long.MAX_VALUE || waitGeneration != settings.getGeneration()) {
            waitEndsMs = nowMs + LEDGERS_WAIT_MS;
            waitGeneration = settings.getGeneration();
        }
        return !catalogs.isEmpty() || nowMs < waitEndsMs;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // whatever the outcome, the settings are looked at again
    private void work() {
        Settings before = operator.settings();
        Offers offers = gather(before);
        Settings after = before.getRevision() == 0
                ? before
                : offers.addTo(Seals.withFoundingKey(before, foundingKey), platform.wallMs(), platform::randomLong);
        if (after.equals(before)) {
            onSettled(offers, offers.judgedBy(before));
        } else {
            commit(after).whenCompleteAsync((done, failure) -> onTried(offers, failure), loop);
        }
    }

    private CompletableFuture<Boolean> commit(Settings settings) {
        try {
            return operator.updateSettings(settings);
        } catch (BadInputException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    /** What can never be committed is given up, or the sites would wait for it for ever. */
    private synchronized void onTried(Offers offers, @Nullable Throwable failure) {
        boolean refused = failure instanceof BadInputException;
        if (refused) {
            LOG.error("What sites have handed back cannot be taken in: {}", String.valueOf(failure));
            catalogs.removeAll(offers.catalogs());
            if (offers.catalogs().isEmpty()) {
                offers.sites().forEach(settled::add);
                offers.sites().forEach((site, kept) -> sites.replace(site, kept, SiteKeys.getDefaultInstance()));
            }
        }
        loop.schedule(refused ? AFTER_REFUSAL_MS : GATHER_MS, MILLISECONDS, this::work);
    }

    private Offers gather(Settings settings) {
        List<String> revocations = platform.network().guard().revocations();
        synchronized (this) {
            due = false;
            return new Offers(recovering.test(settings), List.copyOf(catalogs), new TreeMap<>(sites), revocations);
        }
    }

    private synchronized void onSettled(Offers offers, Map<Integer, SiteKeys> judged) {
        catalogs.removeAll(offers.catalogs());
        offers.sites().forEach(sites::remove);
        judged.forEach(settled::add);
        working = false;
        if (due) {
            wake();
        }
    }
}
