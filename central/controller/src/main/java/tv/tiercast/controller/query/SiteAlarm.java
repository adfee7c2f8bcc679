package tv.tiercast.controller.query;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import tv.tiercast.controller.operator.StandingFallback;
import tv.tiercast.controller.operator.Takeover;
import tv.tiercast.protocol.vitals.Concern;
import tv.tiercast.protocol.vitals.NodeVitals;

/** The alarms that follow from a site's state. The status and the history both go by these. */
@SuppressWarnings("ImmutableEnumChecker") // the rules hold no state
public enum SiteAlarm {
    NO_AGENT((site, wallMs) -> site.getAgent().isEmpty() && !site.getUnreported()),
    SITE_CUT_OFF((site, wallMs) -> isCutOff(site)),
    BUDGET_PENDING((site, wallMs) -> isCutOff(site) && mayBeOverBudget(site)),
    FORWARDER_DOWN((site, wallMs) -> site.getForwarderDown()),
    FALLBACK_STANDING((site, wallMs) -> isOverdue(site.getFallback())),
    VIEWERS_PARKED((site, wallMs) -> site.getParked() > 0),
    SITE_SHORT((site, wallMs) -> isShort(site)),
    SITE_REFUSING((site, wallMs) -> site.getRefused() > 0),
    READING_OVERDUE((site, wallMs) ->
            site.hasReadingDueFirst() && site.getReadingDueFirst().getOverdueWallMs() < wallMs),
    AGENT_TAKEOVER((site, wallMs) -> Takeover.lastOf(site.getOwner()).isAfter(wallMs - TimeUnit.MINUTES.toMillis(10))),
    /** Controllers name the certificates that they have seen expire, but a restart ends that memory. */
    CERTIFICATE((site, wallMs) -> (site.getUnheard() || site.getSilentSinceStart())
            && site.getOwner().getCertificateEndsWallS() != 0
            && site.getOwner().getCertificateEndsWallS() < TimeUnit.MILLISECONDS.toSeconds(wallMs)),
    SITE_UNREPORTED((site, wallMs) -> site.getUnreported()),
    LOG_FLAWED((site, wallMs) -> site.getFlawFoundWallMs() > Math.max(0, wallMs - TimeUnit.MINUTES.toMillis(10))),
    CHANGE_PUT_OFF((site, wallMs) -> site.getPutsOff());

    public static final long LOW_SITE_DISK_BYTES = 256L << 20;

    private static final long FULL_DISK_BYTES = 16L << 20;
    /** The controllers take a fallback in within milliseconds, or within a failover. */
    private static final long FALLBACK_OVERDUE_MS = 5_000;

    private final BiPredicate<SiteState, Long> rule;

    SiteAlarm(BiPredicate<SiteState, Long> rule) {
        this.rule = rule;
    }

    /** All that stand, with its nodes' concerns. The status leaves out those that a worse one makes moot. */
    public static Set<String> namesAt(SiteState site, long wallMs) {
        Set<String> names = new TreeSet<>();
        for (SiteAlarm alarm : values()) {
            if (alarm.standsAt(site, wallMs)) {
                names.add(alarm.label());
            }
        }
        site.getVitalsList()
                .forEach(
                        node -> concernsOf(node, LOW_SITE_DISK_BYTES).forEach(concern -> names.add(concern.getName())));
        return names;
    }

    /** Whether a node may have raised it, so that only word from the site can end it. */
    public static boolean mayBeAConcern(String name) {
        return Stream.of(values())
                .noneMatch(alarm -> alarm != CERTIFICATE && alarm.label().equals(name));
    }

    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }

    public boolean standsAt(SiteState site, long wallMs) {
        return rule.test(site, wallMs);
    }

    public static boolean isCutOff(SiteState site) {
        return !site.getAgent().isEmpty() && !site.getConnected();
    }

    public static boolean mayBeOverBudget(SiteState site) {
        boolean fitted = site.hasFallback()
                && site.getFallback().getLoadKbps()
                        <= (site.hasPendingBudgetKbps() ? site.getPendingBudgetKbps() : site.getBudgetKbps());
        return site.getBudgetPending() && !fitted;
    }

    public static boolean isShort(SiteState site) {
        return site.getLowered() > 0 && !site.getRecovering();
    }

    public static boolean isOverdue(StandingFallback fallback) {
        return fallback.getLastedMs() >= FALLBACK_OVERDUE_MS;
    }

    /** Those that a node lists, and one for its disk. */
    public static List<Concern> concernsOf(NodeVitals node, long lowDiskBytes) {
        List<Concern> concerns = new ArrayList<>(node.getConcernsList());
        if (node.hasDiskFreeBytes() && node.getDiskFreeBytes() < lowDiskBytes) {
            boolean full = node.getDiskFreeBytes() < FULL_DISK_BYTES;
            concerns.add(Concern.newBuilder()
                    .setName("disk")
                    .setCritical(full)
                    .setDetail("its disk is " + (full ? "full" : "nearly full") + ", with "
                            + (node.getDiskFreeBytes() >> 20) + " MiB free")
                    .build());
        }
        return concerns;
    }
}
