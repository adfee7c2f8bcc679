package tv.tiercast.forwarder.plane;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import tv.tiercast.core.lineup.TierFacts;
import tv.tiercast.forwarder.plane.SilentGroups.Silence;
import tv.tiercast.forwarder.plane.UplinkLossMeter.Membership;
import tv.tiercast.protocol.Concerns;
import tv.tiercast.protocol.GroupAddress;
import tv.tiercast.protocol.ledger.SiteTiers;
import tv.tiercast.protocol.ledger.TierCharge;
import tv.tiercast.protocol.vitals.Concern;

/** Finds out which of a site's tiers are dead or above their rates, for the planner and for the operator. */
final class TierWatch {
    final TierProbes probes;
    final DeadTiers dead = new DeadTiers();
    private final PresumedDeath presumed = new PresumedDeath();
    private final UpstreamMemberships upstream;
    private final UplinkLossMeter loss;
    private final SilentGroups silences;
    private final RateWatch rates;
    private IntFunction<List<Feed>> catalog = channel -> List.of();

    TierWatch(UpstreamMemberships upstream, UplinkMeter meter, UplinkLossMeter loss) {
        this.upstream = upstream;
        this.loss = loss;
        probes = new TierProbes(upstream);
        rates = new RateWatch(meter, loss::longestPauseUs);
        silences = new SilentGroups(meter, loss::longestPauseUs);
    }

    void readCatalog(IntFunction<List<Feed>> tiersOfChannel) {
        catalog = tiersOfChannel;
    }

    /** Goes on from an earlier forwarder's findings. */
    void inherit(SiteTiers table, long nowUs) {
        table.getDeadList().stream()
                .filter(tier -> !tier.getPresumed())
                .forEach(tier -> feedOf(tier.getChannel(), tier.getKbps()).ifPresent(dead::onDeath));
        for (TierCharge tier : table.getChargesList()) {
            feedOf(tier.getChannel(), tier.getKbps())
                    .ifPresent(feed -> rates.inherit(feed, tier.getChargedKbps(), nowUs));
        }
    }

    private Optional<Feed> feedOf(int channel, int kbps) {
        return catalog.apply(channel).stream()
                .filter(feed -> feed.kbps() == kbps)
                .findFirst();
    }

    /** Call it just after each regular reading of the meter. Returns whether the probes may have changed. */
    boolean look(Holdings table, long nowUs) {
        List<Membership> joined = upstream.memberships();
        rates.review(joined, table.limitKbps(), catalog, nowUs);
        silences.look(
                joined,
                feed -> upstream.viewers(feed.flow()) > 0 && !upstream.isJoined(feed.flow()),
                loss.isOverfull(),
                nowUs);
        dead.judge(silences);
        presumed.review(silences, dead, probes.untried());
        dead.forget(feed -> feed.hasMovedIn(catalog.apply(feed.channel())));
        return probes.choose(silences, dead, presumed.tiers(), catalog, feed -> isDisabled(feed, table.tiers()));
    }

    private static boolean isDisabled(Feed feed, SiteTiers table) {
        return table.getDisabledList().stream()
                .anyMatch(tier -> tier.getChannel() == feed.channel() && tier.getKbps() == feed.kbps());
    }

    SiteTiers findings() {
        SiteTiers.Builder found = SiteTiers.newBuilder();
        dead.all().forEach(feed -> found.addDead(TierFacts.dead(feed.channel(), feed.kbps())));
        presumed.tiers().forEach(feed -> found.addDead(TierFacts.presumedDead(feed.channel(), feed.kbps())));
        return found.addAllCharges(rates.charges()).build();
    }

    /** @param shown the groups that some port's picture comes from */
    List<Concern> concerns(Set<Feed> shown) {
        List<Feed> ofDeadChannels = new ArrayList<>();
        List<Feed> ofSilentUplink = new ArrayList<>();
        boolean cramped = false;
        for (Silence silence : silences.all()) {
            if (silence.lastedUs >= Pauses.OUTAGE_US
                    && shown.contains(silence.feed)
                    && silence.borrower == null
                    && !arrives(silence.feed.channel())) {
                (silence.uplinkLivedUs >= Pauses.OUTAGE_US ? ofDeadChannels : ofSilentUplink).add(silence.feed);
                cramped |= silence.crampedUs > 0;
            }
        }
        boolean darkens = dead.all().stream().anyMatch(shown::contains);
        List<Concern> concerns = new ArrayList<>(rates.concerns());
        add(
                concerns,
                Concerns.TIER_DEAD,
                darkens,
                dead.all(),
                darkens ? "and some viewers are still on it" : "so its viewers get other tiers");
        add(
                concerns,
                Concerns.CHANNEL_DEAD,
                true,
                ofDeadChannels,
                (cramped ? "and the site has no room to listen to another tier" : "nor of any other tier")
                        + ", though other channels arrive");
        add(concerns, Concerns.UPLINK_SILENT, true, ofSilentUplink, "and no other group shows that the uplink works");
        return concerns;
    }

    private boolean arrives(int channel) {
        return silences.all().stream()
                .anyMatch(silence -> silence.feed.channel() == channel && silence.wasHeard && !silence.isTooLong());
    }

    private void add(List<Concern> concerns, String name, boolean critical, List<Feed> feeds, String rest) {
        Concern.Builder concern = Concern.newBuilder().setName(name).setCritical(critical);
        List<String> names = new ArrayList<>();
        for (Feed feed : feeds.stream()
                .sorted(Comparator.comparingInt(Feed::channel).thenComparingInt(Feed::kbps))
                .toList()) {
            Silence silence = silences.of(feed);
            // A dead tier that arrives again only waits out its hold.
            if (silence == null || !silence.wasHeard || silence.isTooLong()) {
                names.add("channel " + feed.channel() + " at " + feed.kbps() + " kbit/s ("
                        + GroupAddress.format(feed.address(), feed.source()) + ")");
                concern.addSilentGroupsBuilder()
                        .setChannel(feed.channel())
                        .setKbps(feed.kbps())
                        .setSilentMs(silence == null ? 0 : silence.lastedUs / 1_000);
            }
        }
        if (!names.isEmpty()) {
            concerns.add(concern.setDetail("no packet comes of " + Concerns.few(names) + ", " + rest)
                    .build());
        }
    }
}
