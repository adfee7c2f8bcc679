package tv.tiercast.core.plan;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.BuiltIn;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.site.SiteRequest;

/**
 * One seed of an ordinary site's bad evening: hundreds of viewers on the built-in channels, a cut, a burst of channel changes,
 * perhaps a rush to one channel, and the recovery. Links change and viewers fall silent throughout.
 */
final class FuzzedEvening {
    private static final Lineup LINEUP = Lineup.of(BuiltIn.network(400));
    private static final int TICK_MS = 500;
    private static final long UPLINK_KBPS = 5_000_000;

    private record Silence(int untilTick, int link) {}

    private final Crowd crowd;
    private final Random random;
    private final TestSite site;
    private final JudgedSite judged;
    private final int viewers;
    private final Map<Long, Silence> silences = new LinkedHashMap<>();

    /** {@code story} is null, or is told each step. */
    FuzzedEvening(long seed, StringBuilder story) {
        crowd = new Crowd(LINEUP, seed * 0x9E3779B97F4A7C15L);
        random = crowd.random;
        viewers = (int) (80 * Math.pow(10, random.nextDouble()));
        site = crowd.site(random.nextInt(3_000), viewers);
        judged = new JudgedSite(site, new PriorityOracle(), story);
    }

    /** Returns how many records it has judged. */
    int play() {
        int before = site.records.size();
        int cutTick = random.nextInt(50);
        int backTick = cutTick + random.nextInt(20, 90);
        int burstTick = random.nextInt(Math.max(0, cutTick - 20), backTick);
        int rushTick = random.nextBoolean() ? random.nextInt(backTick) : Integer.MAX_VALUE;
        double silent = random.nextBoolean() ? 0 : 0.003;
        for (int tick = 0; tick < backTick + 26; tick++) {
            if (tick == cutTick) {
                cut((long) (site.needKbps() * (random.nextBoolean() ? 0.5 : 0.3)));
            } else if (tick == backTick) {
                declare(UPLINK_KBPS);
            }
            changeLinks(tick, silent);
            judged.pass(TICK_MS);
            tune(0.003 + shareAt(tick - burstTick, 0.36, 20), 0);
            tune(shareAt(tick - rushTick, 0.4, 30), 1);
        }
        int played = site.records.size() - before;
        judged.comeToRest();
        return played;
    }

    private static double shareAt(int tick, double share, int overTicks) {
        return tick >= 0 && tick < overTicks ? share / overTicks : 0;
    }

    private void cut(long kbps) {
        if (random.nextInt(4) == 0) {
            declare(kbps);
        } else {
            judged.cut(kbps);
        }
    }

    private void declare(long kbps) {
        judged.noteBudget(kbps);
        judged.settle(Work.of(site.ledger.budget().toBuilder().setBaseKbps(kbps).build()));
    }

    private void changeLinks(int tick, double silentShare) {
        for (long id : List.copyOf(silences.keySet())) {
            if (silences.get(id).untilTick <= tick) {
                site.report(id, silences.remove(id).link);
            }
        }
        for (long id : some(0.03)) {
            silences.remove(id);
            site.report(id, crowd.link(site.ledger.device(site.ledger.slotOf(id))));
        }
        for (long id : some(silentShare)) {
            silences.putIfAbsent(id, new Silence(tick + random.nextInt(1, 40), site.links.get(id)));
            site.report(id, LinkState.NONE);
        }
    }

    /** To any channel if that is 0. Requests come alone, or a few together. */
    private void tune(double share, int channel) {
        List<SiteRequest> requests = new ArrayList<>();
        for (long id : some(share)) {
            Ledger ledger = site.ledger;
            int slot = ledger.slotOf(id);
            int asked = channel == 0 ? crowd.channel() : channel;
            if (asked != ledger.channel(slot)) {
                requests.add(site.request(id, asked, ledger.device(slot), ledger.priority(slot), site.links.get(id)));
            }
        }
        for (int from = 0, to; from < requests.size(); from = to) {
            to = Math.min(requests.size(), from + random.nextInt(1, 4));
            judged.settle(Work.of(requests.subList(from, to)));
        }
    }

    private long[] some(double share) {
        return random.longs((long) (viewers * share + random.nextDouble()), 1, viewers + 1)
                .distinct()
                .toArray();
    }
}
