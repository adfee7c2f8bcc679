package tv.tiercast.api.service;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tv.tiercast.api.model.BudgetListRequest;
import tv.tiercast.api.model.ConfigChange;
import tv.tiercast.api.model.ConfigHistory;
import tv.tiercast.api.model.ConfigPreview;
import tv.tiercast.api.model.ConfigRequest;
import tv.tiercast.api.model.ConfigVersion;
import tv.tiercast.api.model.Impact;
import tv.tiercast.api.model.SiteImpact;
import tv.tiercast.api.model.SiteSummary;
import tv.tiercast.api.wire.Units;
import tv.tiercast.config.network.AddressPlan;
import tv.tiercast.config.network.NetworkCheck;
import tv.tiercast.config.network.NetworkDiff;
import tv.tiercast.config.network.TierAddresses;
import tv.tiercast.controller.operator.Settings;
import tv.tiercast.controller.operator.SettingsEdits;
import tv.tiercast.controller.operator.SiteOrigins;
import tv.tiercast.controller.query.SiteCopy;
import tv.tiercast.controller.query.SiteState;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.LinkBudgets;
import tv.tiercast.core.ledger.LinkTree;
import tv.tiercast.core.lineup.CodecRule;
import tv.tiercast.core.lineup.InventedAddresses;
import tv.tiercast.core.lineup.LinkTerms;
import tv.tiercast.core.lineup.StandingOrders;
import tv.tiercast.protocol.Concerns;
import tv.tiercast.protocol.config.LinkConfig;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.config.SiteConfig;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.SiteSet;

/** The network's configuration: reading it, previewing a change, applying one and rolling back. */
public final class ConfigCalls {
    private static final int MAX_CONFIG_BYTES = 3 << 20;
    private static final String LEAVE = "To go ahead, give --allow-parking, which is 'allow_parking' in the API";

    private final Backend backend;
    private final FleetQueries fleet;
    private final Replanner replanner;
    private final AuditLog audit;

    public ConfigCalls(Backend backend, FleetQueries fleet, Replanner replanner, AuditLog audit) {
        this.backend = backend;
        this.fleet = fleet;
        this.replanner = replanner;
        this.audit = audit;
    }

    public NetworkConfig config(ConfigRequest request) {
        Settings settings = backend.settings();
        return request.getVersion() == 0 ? settings.getConfig() : kept(settings, request.getVersion());
    }

    public ConfigHistory history() {
        Settings settings = backend.settings();
        return ConfigHistory.newBuilder()
                .setPreviousNetwork(SettingsEdits.previousNetwork(settings))
                .addAllVersions(SettingsEdits.keptConfigs(settings)
                        .map(config -> describe(config, settings))
                        .toList())
                .build();
    }

    public ConfigPreview preview(ConfigChange change) {
        Settings settings = backend.settings();
        NetworkConfig next = target(change, settings);
        return ConfigPreview.newBuilder()
                .setBaseVersion(settings.getConfig().getVersion())
                .addAllChanges(changes(change, settings, next))
                .setImpact(impact(change, settings, next))
                .build();
    }

    private Impact impact(ConfigChange change, Settings settings, NetworkConfig target) {
        SiteIndex present = new SiteIndex(settings.getConfig());
        SiteIndex next = new SiteIndex(
                target.toBuilder().setVersion(present.config().getVersion() + 1).build());
        boolean sameLineup = withoutSites(present.config()).equals(withoutSites(next.config()))
                && released(change).size() == 0;
        Set<Integer> affected = new HashSet<>();
        for (SiteConfig site : present.all()) {
            SiteConfig kept = next.find(site.getId());
            if (kept != null
                    && (!sameLineup
                            || !kept.getRegion().equals(site.getRegion())
                            || Budgets.baseKbps(kept) != Budgets.baseKbps(site)
                            || !kept.getLinksList().equals(site.getLinksList())
                            || kept.getUplinkKbps() != site.getUplinkKbps())) {
                affected.add(site.getId());
            }
        }
        Impact impact = replanner.impact(
                present,
                affected,
                sameLineup ? present.lineup() : next.lineup(),
                new BudgetUnder(present, next, !change.getAllowParking()));
        for (SiteImpact site : impact.getBySiteList()) {
            if (site.getViewers() > LinkTree.MAX_VIEWERS
                    && next.site(site.getSite()).getLinksCount() > 0) {
                throw new BadInputException("site " + site.getSite() + " has " + site.getViewers()
                        + " viewers, and a site with links may have " + LinkTree.MAX_VIEWERS);
            }
        }
        return impact;
    }

    record BudgetUnder(SiteIndex before, SiteIndex network, boolean keepsHoldover) implements Replanner.NextBudget {
        @Override
        public String region(SiteSummary site) {
            return network.site(site.getSite()).getRegion();
        }

        @Override
        public Budget links(int site, Budget present) {
            List<LinkConfig> links = network.site(site).getLinksList();
            boolean goesOnPuttingOff = keepsHoldover
                    && LinkTerms.putsOff(present)
                    && links.equals(before.site(site).getLinksList());
            return goesOnPuttingOff ? present : LinkBudgets.withLinks(present, links);
        }

        @Override
        public long kbps(int site, Budget present) {
            if (keepsHoldover && present.getAboveEntry()) {
                return Budgets.effectiveKbps(present); // it goes on putting its entry off
            }
            SiteConfig entry = network.site(site);
            return Budgets.effectiveKbps(Budgets.withUplink(
                    Budgets.withTvShare(Budgets.withBase(present, Budgets.baseKbps(entry)), entry.getTvShare()),
                    entry.getUplinkKbps()));
        }
    }

    /** The sites that must now carry out what they have put off. */
    private SiteSet released(ConfigChange change) {
        return change.getAllowParking()
                ? sitesThat(fleet.sweep(), SiteState::getPutsOff)
                : SiteSet.of(IntStream.empty());
    }

    private static SiteSet sitesThat(FleetQueries.View view, Predicate<SiteState> test) {
        return SiteSet.of(view.states().stream().filter(test).mapToInt(SiteState::getSite));
    }

    /**
     * A change that alters nothing makes no version, so applying a file twice is harmless. The refusal to park spares the
     * operator a change that sites would put off. It goes by the audience of a moment, so the guarantee is theirs.
     */
    public ConfigVersion apply(ConfigChange change, String who) {
        Settings before = backend.settings();
        requireReported(change, before);
        NetworkConfig next = target(change, before);
        List<String> changes = changes(change, before, next);
        if (changes.isEmpty()) {
            return describe(before.getConfig(), before);
        }
        if (!change.getAllowParking()) {
            requireHarmless(impact(change, before, next).getTotal());
        }
        String action = change.hasRollBackTo() ? "config rollback to " + change.getRollBackTo() : "config apply";
        String detail = change.getComment().isEmpty() ? String.join("; ", changes) : change.getComment();
        Settings after = audit.change(who, action, detail, settings -> {
            requireVersion(before.getConfig().getVersion(), settings);
            Settings edited = SettingsEdits.trimmed(SettingsEdits.withConfig(settings, next));
            return change.getAllowParking() ? SettingsEdits.allowingParking(edited) : edited;
        });
        return describe(after.getConfig(), after);
    }

    static void requireNoParking(SiteImpact total) {
        if (total.getParked() > 0) {
            throw ApiException.conflict("not applied: it would park " + total.getParked() + " viewers. " + LEAVE);
        }
    }

    private static void requireHarmless(SiteImpact total) {
        requireNoParking(total);
        if (total.getForcedUp() > 0) {
            throw ApiException.conflict("not applied: it would take their lowest tier from " + total.getForcedUp()
                    + " viewers, whose lines may not carry the next. Disable that tier, and remove it once it is empty. "
                    + LEAVE);
        }
    }

    /** A new generation is a new version too, so this holds for as long as the version does. */
    private static void requireReported(ConfigChange change, Settings settings) {
        SiteSet inDoubt = SiteOrigins.inDoubt(settings);
        if (inDoubt.size() > 0 && !change.getGiveUpUnreported()) {
            throw ApiException.conflict(
                    "not applied: sites " + inDoubt + " have not reported since the controllers lost"
                            + " history, and may hold a later network. Wait for them, or give --give-up-unreported, which is"
                            + " 'give_up_unreported' in the API");
        }
    }

    /** An entry that equals the restored one is a change too, while its site may hold a later one. */
    private List<String> changes(ConfigChange change, Settings settings, NetworkConfig next) {
        List<String> changes = new ArrayList<>();
        SiteSet inDoubt = SiteOrigins.inDoubt(settings);
        if (inDoubt.size() > 0) {
            changes.add("sites " + inDoubt + " have not reported since the controllers lost history: this network"
                    + " replaces any later one that they hold");
        }
        SiteSet released = released(change);
        if (released.size() > 0) {
            changes.add("sites " + released + " carry out what they have put off, even if it parks viewers");
        }
        changes.addAll(NetworkDiff.between(settings.getConfig(), next));
        changes.addAll(liftedBudgets(settings.getConfig(), next));
        return changes;
    }

    /** A budget goes by its link's name, so a link that is renamed is no longer cut. */
    private List<String> liftedBudgets(NetworkConfig present, NetworkConfig next) {
        SiteIndex after = new SiteIndex(next);
        List<String> lifted = new ArrayList<>();
        for (SiteConfig site : present.getSitesList()) {
            SiteConfig kept = after.find(site.getId());
            Set<String> gone = site.getLinksList().stream()
                    .map(LinkConfig::getName)
                    .filter(name -> kept != null && new NamedLink(name).absenceAt(kept) != null)
                    .collect(Collectors.toSet());
            if (!gone.isEmpty()) {
                BudgetListRequest ofSite = BudgetListRequest.newBuilder()
                        .setSites("" + site.getId())
                        .build();
                BudgetListing.of(backend, ofSite).getBudgetsList().stream()
                        .filter(budget -> gone.contains(budget.getLink()))
                        .forEach(budget -> lifted.add("site " + site.getId() + ": the "
                                + Units.mbps(budget.getLeastKbps()) + " Mbit/s from '" + budget.getSource()
                                + "' no longer binds, since no link is named " + budget.getLink()));
            }
        }
        return lifted;
    }

    private NetworkConfig target(ConfigChange change, Settings settings) {
        if (change.getBaseVersion() != 0) {
            requireVersion(change.getBaseVersion(), settings);
        }
        NetworkConfig next = switch (change.getToCase()) {
            case CONFIG -> {
                AddressPlan.check(change.getConfig());
                yield CodecRule.settle(TierAddresses.fill(change.getConfig(), settings.getConfig()));
            }
            case ROLL_BACK_TO -> kept(settings, change.getRollBackTo());
            case TO_NOT_SET -> throw new BadInputException("give either 'config' or 'roll_back_to'");
        };
        next = StandingOrders.carriedOver(
                change.hasRollBackTo() ? SettingsEdits.keptConfigs(settings).toList() : List.of(settings.getConfig()),
                next);
        next = ChannelRuleCalls.withRules(next, ChannelRuleCalls.unended(next, backend.wallMs()));
        if (next.getSerializedSize() > MAX_CONFIG_BYTES) {
            throw new BadInputException(
                    "a configuration takes at most " + (MAX_CONFIG_BYTES >> 20) + " MiB as protobuf");
        }
        NetworkCheck.check(next);
        requireRealAddresses(next, settings.getConfig());
        TierCalls.requireOneInService(next, backend.wallMs());
        ChannelRuleCalls.requireRulesKept(next, settings.getConfig(), backend.wallMs());
        requireRemovedSitesEmpty(new SiteIndex(next), change.getAllowParking());
        return next;
    }

    /** A channel that lacks an address already is shown without that tier at those sites, and holds up no other change. */
    private void requireRealAddresses(NetworkConfig next, NetworkConfig running) {
        Map<Integer, String> lacking = InventedAddresses.of(next).namesByChannel();
        lacking.keySet()
                .removeAll(InventedAddresses.of(running).namesByChannel().keySet());
        if (lacking.isEmpty()) {
            return;
        }
        SiteSet steering = SiteSet.of(
                fleet.view().states().stream().filter(SiteState::getSteersVideo).mapToInt(SiteState::getSite));
        if (steering.size() > 0) {
            throw new BadInputException("these tiers have no address: " + Concerns.few(List.copyOf(lacking.values()))
                    + ". None can be invented, since sites steer real video: " + steering);
        }
    }

    private void requireRemovedSitesEmpty(SiteIndex next, boolean allowParking) {
        if (backend.index().all().stream().allMatch(site -> next.find(site.getId()) != null)) {
            return;
        }
        FleetQueries.View view = fleet.sweep();
        SiteSet unreported = SiteSet.of(view.states().stream()
                .filter(site -> next.find(site.getSite()) == null && site.getUnreported())
                .mapToInt(SiteState::getSite));
        if (unreported.size() > 0 && !allowParking) {
            throw ApiException.conflict("this would remove sites that have not reported since the controllers lost"
                    + " history, and may have viewers: " + unreported + ". If they have none, allow parking");
        }
        SiteSet counted = SiteSet.of(view.sites().stream()
                .filter(site -> next.find(site.getSite()) == null && (site.getViewers() > 0 || site.getStale()))
                .mapToInt(SiteSummary::getSite));
        SiteSet watched = counted.size() > 0
                ? counted
                : watchedJustNow(sitesThat(
                        view,
                        site -> next.find(site.getSite()) == null
                                && site.getOwner().getEpoch() != 0));
        if (watched.size() > 0) {
            throw ApiException.conflict("this would remove sites that still have viewers, or may have: " + watched
                    + ". Keep them in the network until they are empty");
        }
    }

    /** A site admits a viewer once that is stored, and the counts have it only when they hear of its delivery. */
    private SiteSet watchedJustNow(SiteSet sites) {
        List<Supplier<SiteCopy>> copies = sites.stream()
                .mapToObj(new ShardQueries(backend).copies()::vouched)
                .toList();
        return SiteSet.of(copies.stream()
                .map(Supplier::get)
                .filter(copy ->
                        copy.getLedger().getViewerCount() > 0 || copy.getState().getViewers() > 0)
                .mapToInt(copy -> copy.getState().getSite()));
    }

    private static void requireVersion(long version, Settings settings) {
        if (version != settings.getConfig().getVersion()) {
            throw ApiException.conflict("the configuration is now at version "
                    + settings.getConfig().getVersion() + ", not " + version
                    + "; nothing was changed. Look at the difference again");
        }
    }

    private static NetworkConfig withoutSites(NetworkConfig config) {
        return config.toBuilder().clearSites().clearVersion().build();
    }

    private static NetworkConfig kept(Settings settings, long version) {
        return SettingsEdits.keptConfigs(settings)
                .filter(config -> config.getVersion() == version)
                .findFirst()
                .orElseThrow(() -> ApiException.notFound("version " + version
                        + " of the configuration is not kept; these are: "
                        + SettingsEdits.keptConfigs(settings)
                                .map(NetworkConfig::getVersion)
                                .toList()));
    }

    private static ConfigVersion describe(NetworkConfig config, Settings settings) {
        ConfigVersion.Builder version = ConfigVersion.newBuilder()
                .setVersion(config.getVersion())
                .setSites(config.getSitesCount())
                .setChannels(config.getChannelsCount());
        Backend.accessOf(settings).getAuditList().stream()
                .filter(entry -> entry.getConfigVersion() == config.getVersion())
                .forEach(version::setApplied);
        return version.build();
    }
}
