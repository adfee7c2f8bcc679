package tv.tiercast.core.chain;

import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import tv.tiercast.core.ledger.LinkKbps;
import tv.tiercast.core.lineup.BuiltIn;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.ledger.Priority;

/** One seed: a small site under random requests, links, budgets and faults, which must then come to rest. */
final class FuzzedChain {
    private static final int STEPS = 300;
    private static final int MOST_ROUND_TRIPS = 25;
    private static final int CHANNELS = 3;
    private static final long LONGEST_HOLD_MS = 135_000;
    private static final String[] DEVICES = {"tv", "tv", "tablet", "phone"};

    final ModelSite site;
    private final ChainMix mix;
    private final SplittableRandom random;
    private final int troubleOdds;

    FuzzedChain(ChainMix mix, long seed) {
        this.mix = mix;
        this.random = new SplittableRandom(seed);
        NetworkConfig.Builder network = BuiltIn.network(CHANNELS).toBuilder().setVersion(1);
        network.getPolicyBuilder().setMaxGroups(1 + random.nextInt(3));
        site = new ModelSite(random.nextLong(), Lineup.of(network.build()));

        site.refusesEarlierRequests = random.nextBoolean();
        site.forwarder.deliversUnsaved = seed % 4 == 0;
        if (mix == ChainMix.TREE) {
            site.namesPorts = true;
            site.configureLinks(ModelShard.UPLINK_KBPS);
        }
        troubleOdds = 4 + random.nextInt(30);
        for (int count = 2 + random.nextInt(7); count > 0; count--) {
            site.addViewer(DEVICES[random.nextInt(DEVICES.length)], Priority.forNumber(1 + random.nextInt(4)));
        }
        for (int count = 0; count < mix.agents; count++) {
            site.startAgent();
        }
    }

    Map<ChainJudge.Case, Integer> play() {
        site.time.run(1_000);
        for (int step = 0; step < STEPS; step++) {
            step();
            // Mostly within a round trip, where the races are.
            site.time.run(
                    random.nextInt(4) > 0 ? random.nextInt(12) : random.nextInt(random.nextInt(8) > 0 ? 400 : 4_000));
        }
        site.time.run(6_000);
        getThroughARestlessLimit();
        comeToRest();
        return site.judge.cases;
    }

    private void step() {
        ModelViewer viewer = site.viewers.get(random.nextInt(site.viewers.size()));
        int kind = random.nextInt(20);
        if (random.nextInt(troubleOdds) == 0) {
            begin(mix.draw(random), 1 + random.nextInt(random.nextBoolean() ? 300 : 6_000));
        } else if (kind < 10 && viewer.pending == null) {
            site.ask(viewer, random.nextInt(6) == 0 ? 0 : 1 + random.nextInt(CHANNELS));
        } else if (kind < 13) {
            viewer.link = random.nextBoolean() ? ModelSite.FAST : LinkState.of(random.nextInt(300, 9_000), 0);
        } else if (kind < 18 && mix == ChainMix.TREE && random.nextBoolean()) {
            limitBranch(ModelSite.BRANCHES.get(random.nextInt(2)), kind >= 16 && site.shard.hasQuorum);
        } else if (kind < 16) {
            site.readLink(budgetKbps());
        } else if (kind < 18 && site.shard.hasQuorum) {
            site.shard.declare(budgetKbps());
        } else if (kind == 19) {
            site.shard.restart();
            site.agents.forEach(agent -> agent.handle(agent.steward::onNewLeader));
        }
    }

    private void limitBranch(String link, boolean declared) {
        long kbps = budgetKbps(LinkKbps.carriedBy(site.forwarder.delivered()).kbps(link));
        if (declared) {
            site.shard.declare(link, kbps);
        } else {
            site.readLink(link, kbps);
        }
    }

    private long budgetKbps() {
        return budgetKbps(site.forwarder.delivered().loadKbps());
    }

    private long budgetKbps(long loadKbps) {
        return switch (random.nextInt(4)) {
            case 0 -> random.nextLong(loadKbps + 1);
            case 1 -> loadKbps + random.nextLong(3_000);
            default -> ModelShard.UPLINK_KBPS;
        };
    }

    private void begin(ChainMix.Trouble trouble, long forMs) {
        ModelAgent agent = site.agents.get(random.nextInt(site.agents.size()));
        ModelForwarder forwarder = site.forwarder;
        site.time.tell(trouble, "for", forMs);
        Runnable end = switch (trouble) {
            case AGENT_DIES -> {
                boolean lived = agent.alive;
                agent.kill();
                yield lived ? site::startAgent : () -> {};
            }
            case AGENT_PAUSED -> during(agent::pause);
            case FALSE_SUSPICION -> () -> ModelSite.claim(agent);
            case CUT_OFF ->
                during(
                        switch (random.nextInt(4)) {
                            case 0 -> on -> agent.sendsToControllers = !on;
                            case 1 -> on -> agent.reachControllers(!on);
                            default -> on -> site.agents.forEach(each -> each.reachControllers(!on));
                        });
            case NO_QUORUM -> during(on -> site.shard.hasQuorum = !on);
            case LOSSY_PATH -> during(on -> site.mishaps = on ? 0.3 : 0);
            case SLOW_PATH ->
                during(on -> {
                    site.tripMs = on ? random.nextInt(20, 700) : 5;
                });
            case OLD_REPORTS -> during(on -> site.reportAgeMs = on ? random.nextInt(4_000, 4_850) : 1_000);
            case FORWARDER_RESTARTS -> {
                forwarder.stop();
                yield this::startForwarder;
            }
            case FORWARDER_LAGS -> during(random.nextBoolean() ? agent.toForwarder::hold : agent.forwarderEvents::hold);
            case LINK_CLOSES -> {
                agent.closeForwarderLink();
                yield during(on -> agent.dialsForwarder = !on);
            }
            case DISK_FAILS -> during(forwarder::failDisk);
            case DISK_STALLS -> during(forwarder.writes::hold);
            case NEW_CATALOG -> this::changeCatalog;
        };
        site.time.after(forMs, end);
    }

    private static Runnable during(Consumer<Boolean> state) {
        state.accept(true);
        return () -> state.accept(false);
    }

    /** With its own disk, an empty one, a recent one or any. */
    private void startForwarder() {
        int own = site.forwarder.ownDisk();
        int[] disks = {own, own, 0, Math.max(0, own - random.nextInt(6)), random.nextInt(own + 1)};
        site.forwarder.restart(disks[random.nextInt(disks.length)]);
    }

    /** One tier gets another rate, and the site perhaps another uplink. */
    private void changeCatalog() {
        site.uplinkKbps = budgetKbps();
        if (mix == ChainMix.TREE) {
            site.configureLinks(Math.max(1, budgetKbps()));
        }
        site.configure(network -> {
            var channel = network.getChannelsBuilder(random.nextInt(CHANNELS));
            var tier = channel.getTiersBuilder(random.nextInt(channel.getTiersCount()));
            tier.setKbps(tier.getKbps() - 1);
        });
    }

    /** With no fault left, the site must open, come down to the highest of the limits, and settle every request. */
    private void getThroughARestlessLimit() {
        site.time.tell("the limit never settles");
        site.tripMs = random.nextBoolean() ? random.nextInt(5, 250) : random.nextInt(250, 500);
        if (random.nextBoolean()) {
            startForwarder();
        }
        long highestKbps =
                random.nextBoolean() ? ModelShard.UPLINK_KBPS : site.shard.end().loadKbps() * 4 / 5;
        int sinkOdds = random.nextInt(4);
        RestlessLimit limit =
                new RestlessLimit(site, random.nextBoolean(), highestKbps, () -> random.nextInt(3) < sinkOdds);
        site.viewers.stream()
                .filter(viewer -> viewer.pending == null)
                .forEach(viewer -> site.ask(viewer, 1 + random.nextInt(CHANNELS)));
        boolean gotThrough = site.time.runUntil(
                () -> site.forwarder.delivered().loadKbps() <= highestKbps
                        && site.viewers.stream().allMatch(viewer -> viewer.pending == null),
                2_000 + MOST_ROUND_TRIPS * 2 * site.tripMs);
        if (!gotThrough) {
            throw new AssertionError("no progress under a limit that never settles");
        }
        limit.stop();
        site.tripMs = 5;
    }

    private void comeToRest() {
        site.time.tell("all is well");
        site.viewers.forEach(viewer -> viewer.link = ModelSite.FAST);
        site.uplinkKbps = ModelShard.UPLINK_KBPS;
        site.configure(network -> {});
        site.readLink(ModelShard.UPLINK_KBPS);
        site.shard.declare(ModelShard.UPLINK_KBPS);
        if (mix == ChainMix.TREE) {
            site.configureLinks(ModelShard.UPLINK_KBPS);
            for (String link : ModelSite.BRANCHES) {
                site.readLink(link, ModelShard.UPLINK_KBPS);
                site.shard.declare(link, ModelShard.UPLINK_KBPS);
            }
        }
        site.time.run(10_000);
        for (ModelViewer viewer : site.viewers) {
            if (viewer.pending != null) {
                throw new AssertionError("a request is not settled long after the faults: " + viewer);
            }
        }
        site.time.runUntil(site.judge::isEveryoneAtGoal, LONGEST_HOLD_MS);
        site.time.run(12_000);
        // A review may just have made a move.
        site.time.runUntil(() -> site.shard.keeper.chain().tail().isEmpty(), 1_000);
        site.judge.judgeAtRest();
    }
}
