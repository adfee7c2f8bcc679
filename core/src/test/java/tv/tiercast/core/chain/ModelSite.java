package tv.tiercast.core.chain;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import tv.tiercast.core.chain.ModelViewer.Request;
import tv.tiercast.core.chain.SiteSteward.Role;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.lineup.SiteTerms;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.config.LinkConfig;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.config.SiteConfig;
import tv.tiercast.protocol.ledger.Priority;

/** One site with its viewers, agents, forwarder and shard, on simulated time. A {@link ChainJudge} sees all that happens. */
final class ModelSite {
    static final int ID = 7;
    static final List<String> BRANCHES = List.of("east", "west");
    static final int FAST = LinkState.of(LinkState.NO_CEILING, 0);

    /** Mistakes of an agent around the rules, which show that the judge can find something. */
    enum PlantedFault {
        NONE,
        REFUSES_WHAT_WAS_PLANNED,
        TELLS_WHAT_IS_PLANNED,
        NEVER_ENDS_ITS_LEASE
    }

    final Timeline time = new Timeline();
    final SplittableRandom random;
    final List<ModelViewer> viewers = new ArrayList<>();
    final List<ModelAgent> agents = new ArrayList<>();

    /** Every agent since the site first had two at once, dead or alive. */
    final Set<ModelAgent> witnesses = new LinkedHashSet<>();

    final ChainJudge judge = new ChainJudge(this);
    final ModelShard shard = new ModelShard(this);
    final ModelForwarder forwarder = new ModelForwarder(this);
    final Map<Long, Lineup> catalogs = new HashMap<>();
    Lineup catalog;
    long uplinkKbps = ModelShard.UPLINK_KBPS;
    OptionalLong reading = OptionalLong.empty();
    List<LinkConfig> links = List.of();
    boolean namesPorts;

    /** By the names of links below the uplink. */
    Map<String, Long> linkReadings = Map.of();

    double tvShare = 1;

    /** The part of the whole link that the reading is; 0 if the monitor does not say. */
    double readingShare;

    PlantedFault plantedFault = PlantedFault.NONE;

    /** One way, between an agent and the controllers. */
    long tripMs = 5;

    /** The share of those messages that is lost, and also the share that comes twice or late. */
    double mishaps;

    long reportAgeMs = 1_000;
    boolean viewersReport = true;
    boolean takesOver = true;
    boolean refusesEarlierRequests;
    long clockIds;

    private long keys;
    private int lives;

    ModelSite(long seed, Lineup catalog) {
        this.random = new SplittableRandom(seed);
        this.catalog = catalog;
        time.every(100, this::tend);
    }

    /** No change has leave to park. */
    SiteTerms.Wanted settings() {
        catalogs.put(catalog.version(), catalog);
        SiteConfig entry = SiteConfig.newBuilder()
                .setUplinkKbps(uplinkKbps)
                .setTvShare(tvShare)
                .addAllLinks(links)
                .build();
        return new SiteTerms.Wanted(
                catalog,
                entry,
                0,
                catalogs.values().stream().map(Lineup::config).toList());
    }

    /** Makes the next version of the settings. */
    void configure(Consumer<NetworkConfig.Builder> change) {
        NetworkConfig.Builder network = catalog.config().toBuilder().setVersion(catalog.version() + 1);
        change.accept(network);
        catalog = Lineup.of(network.build());
    }

    /** The next version has the branches east and west, which have the viewers with odd and even numbers. */
    void configureLinks(long kbps) {
        links = BRANCHES.stream()
                .map(name -> LinkConfig.newBuilder()
                        .setName(name)
                        .setKbps(kbps)
                        .setTvShare(1)
                        .build())
                .toList();
        configure(network -> {});
    }

    long wallMs() {
        return 1_800_000_000_000L + time.nowMs;
    }

    ModelAgent startAgent() {
        agents.removeIf(agent -> !agent.alive);
        ModelAgent agent = new ModelAgent(this, "agent " + ++lives, random.nextLong(-900_000, 900_000));
        agents.add(agent);
        if (agents.size() > 1 || !witnesses.isEmpty()) {
            witnesses.addAll(agents);
        }
        return agent;
    }

    ModelViewer addViewer(String device, Priority priority) {
        ModelViewer viewer = new ModelViewer(viewers.size() + 1, device, priority, FAST);
        viewers.add(viewer);
        return viewer;
    }

    /** Channel 0 leaves. The viewer repeats the request until it has a final answer. */
    Request ask(ModelViewer viewer, int channel) {
        viewer.pending = new Request(viewer, ++keys, channel);
        time.tell(viewer, "asks for channel", channel, "with key", keys);
        repeat(viewer.pending);
        return viewer.pending;
    }

    void answer(Request request, boolean admitted) {
        time.tell(request.viewer, admitted ? "is admitted with key" : "is refused for key", request.key);
        request.viewer.pending = null;
        if (admitted) {
            request.viewer.admitted = request;
        } else {
            request.viewer.refused = request;
        }
        judge.onAnswered(request, admitted);
    }

    void tell(Ledger ledger) {
        judge.onTold(ledger);
        viewers.forEach(viewer -> viewer.hear(ledger));
    }

    void readLink(long kbps) {
        time.tell("the link reads", kbps);
        reading = OptionalLong.of(kbps);
        agents.forEach(agent -> agent.onReading(reading));
    }

    void readLink(String link, long kbps) {
        time.tell("link", link, "reads", kbps);
        linkReadings = new HashMap<>(linkReadings);
        linkReadings.put(link, kbps);
        agents.forEach(agent -> agent.onReading(reading));
    }

    void overWan(Runnable arrival) {
        if (random.nextDouble() >= mishaps) {
            time.after(tripMs, arrival);
        }
        if (random.nextDouble() < mishaps) {
            time.after(tripMs + random.nextLong(random.nextInt(8) == 0 ? 4_000 : 100), arrival);
        }
    }

    private void repeat(Request request) {
        for (ModelAgent agent : agents) {
            agent.handle(() -> {
                Ledger delivered = agent.steward.tellable();
                if (agent.owns() && delivered != null && request.viewer.pending == request) {
                    agent.desk.onAsked(request, agent, delivered);
                }
            });
        }
    }

    private boolean tend() {
        viewers.stream().filter(viewer -> viewer.pending != null).forEach(viewer -> repeat(viewer.pending));
        if (time.nowMs % 500 == 0 && shard.hasQuorum) {
            shard.announce();
        }
        if (takesOver && agents.stream().noneMatch(agent -> agent.isServing(500))) {
            agents.stream()
                    .filter(agent -> agent.isPresent(0) && agent.steward.role() == Role.STANDING_BY)
                    .findFirst()
                    .ifPresent(ModelSite::claim);
        }
        return true;
    }

    static void claim(ModelAgent agent) {
        agent.handle(() -> agent.steward.claim(agent.steward.knownEpoch()));
    }
}
