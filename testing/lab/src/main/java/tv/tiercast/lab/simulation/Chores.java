package tv.tiercast.lab.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import tv.tiercast.checker.history.RunEvent;
import tv.tiercast.checker.history.ViewerStop;
import tv.tiercast.controller.ControllerNode;
import tv.tiercast.controller.operator.DeclarationOutcome;
import tv.tiercast.controller.operator.Settings;
import tv.tiercast.controller.operator.SettingsEdits;
import tv.tiercast.controller.operator.SiteDeclaration;
import tv.tiercast.controller.operator.SiteOrigins;
import tv.tiercast.lab.conduct.RunLog;
import tv.tiercast.lab.population.ViewerProfile;
import tv.tiercast.protocol.config.ChannelConfig;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.ledger.Declaration;
import tv.tiercast.protocol.ticket.PriorityOverrides;
import tv.tiercast.replication.Directory;
import tv.tiercast.replication.Member;

/** The operator's work beyond the scenario. Each chore is tried until it succeeds, which it must once faults end. */
@SuppressWarnings("FutureReturnValueIgnored")
final class Chores {
    private static final long RETRY_MS = 200;
    private static final long DRAIN_AFTER_MS = 2_000;

    private final SimFleet fleet;
    private final SimSeat seat;
    private final RunLog log;
    /** Then a {@link SettingsWatch} tells the checker of each configuration. */
    private final boolean watched;

    private final List<String> unfinished = new ArrayList<>();
    private final List<Runnable> atEnd = new ArrayList<>();
    private NetworkConfig network;
    private boolean changedConfig;
    private long addedByVersion;

    Chores(SimFleet fleet, SimSeat seat, RunLog log, Settings first, boolean watched) {
        this.fleet = fleet;
        this.seat = seat;
        this.log = log;
        this.watched = watched;
        this.network = first.getConfig();
    }

    List<String> unfinished() {
        return unfinished;
    }

    /** The newest that was asked for. */
    NetworkConfig network() {
        return network;
    }

    void whenFaultsEnd(Runnable task) {
        atEnd.add(task);
    }

    /** Proves that each site can still be reached and changed: a withdrawal of nothing must come into force. */
    void onFaultsEnded() {
        atEnd.forEach(Runnable::run);
        List<SiteDeclaration> probes = network.getSitesList().stream()
                .map(site -> SiteDeclaration.newBuilder()
                        .setSite(site.getId())
                        .setDeclaration(Declaration.newBuilder()
                                .setSource("probe")
                                .setSequence(1)
                                .setWithdrawn(true))
                        .build())
                .toList();
        insist(
                "a declaration coming into force at every site",
                node -> node.operator()
                        .declare(probes)
                        .thenApply(outcomes -> outcomes.stream()
                                .allMatch(outcome -> outcome.getState() == DeclarationOutcome.State.IN_FORCE)),
                () -> {});
    }

    /** Later changes start from a network that was applied by other means. */
    void onApplied(NetworkConfig applied) {
        network = applied;
    }

    void changeConfig(int pick) {
        changeConfig(present -> edit(present, pick));
    }

    void changeConfig(UnaryOperator<NetworkConfig> edit) {
        network = edit.apply(network);
        changedConfig = true;
        repeatConfigChange();
    }

    /** Stops one of the first six viewers of some site. */
    void stopViewer(int pick) {
        int site = pick % network.getSitesCount();
        long viewer = ViewerProfile.id(site, pick / 100 % 6);
        ViewerStop.Builder stop = ViewerStop.newBuilder().setViewer(viewer);
        log.write(RunEvent.newBuilder().setStop(stop));
        insist(
                "stopping viewer " + viewer,
                node -> {
                    Settings now = node.operator().settings();
                    return now.getRevision() == 0
                            ? CompletableFuture.completedFuture(false)
                            : node.operator()
                                    .updateSettings(
                                            SettingsEdits.withOverride(now, site, viewer, PriorityOverrides.STOPPED));
                },
                () -> log.write(RunEvent.newBuilder().setStop(stop.setConfirmed(true))));
    }

    /** Has the network applied after each loss, as soon as the API would take it. */
    void applyAfterLosses() {
        changedConfig = true;
    }

    /** After a loss no disk may hold it. Each try sends the newest network, since it may overtake a later chore. */
    void repeatConfigChange() {
        if (!changedConfig) {
            return;
        }
        insist(
                "the change of configuration",
                node -> {
                    Settings now = node.operator().settings();
                    NetworkConfig next = KeptChanges.withAdditionsIn(now.getConfig(), network);
                    boolean refused =
                            now.getRevision() == 0 || SiteOrigins.inDoubt(now).size() > 0;
                    long version = now.getConfig().getVersion();
                    return refused
                                    || now.getConfig()
                                            .equals(next.toBuilder()
                                                    .setVersion(version)
                                                    .build())
                            ? CompletableFuture.completedFuture(!refused)
                            : node.operator()
                                    .updateSettings(
                                            logged(SettingsEdits.allowingParking(SettingsEdits.withConfig(now, next))));
                },
                () -> {});
    }

    /** Adds the spare controller, then drains and removes any one. */
    void replaceController(int leaving, Runnable whenDone) {
        Runnable drain = () -> insist(
                "draining a controller",
                node -> node.cluster().drain(leaving, true).thenApply(directory -> {
                    fleet.controllers().get(leaving).expectRemoval();
                    return true;
                }),
                () -> remove(leaving, whenDone));
        addSpare(() -> {
            unfinished.add("draining a controller");
            log.loop().schedule(DRAIN_AFTER_MS, MILLISECONDS, drain);
        });
    }

    void replaceLostController(int lost, Runnable whenDone) {
        insist(
                "declaring a controller gone",
                node -> node.cluster().declareGone(lost).thenApply(directory -> true),
                () -> addSpare(() -> remove(lost, whenDone)));
    }

    /** The checker finds a record's catalog by its version. */
    private Settings logged(Settings settings) {
        if (!watched) {
            log.write(RunEvent.newBuilder().setNetwork(settings.getConfig()));
        }
        return settings;
    }

    private void addSpare(Runnable then) {
        Member spare = fleet.member(fleet.controllers().size() - 1);
        Predicate<Directory> added = known -> {
            addedByVersion = known.member(spare.id()).isPresent() ? known.version() : addedByVersion;
            return known.member(spare.id()).isPresent();
        };
        insist(
                "adding a controller",
                node -> unless(node, added, () -> node.cluster().add(spare)),
                () -> {
                    fleet.controllers().get(spare.id()).startIfAllowed();
                    then.run();
                });
    }

    private void remove(int leaving, Runnable then) {
        Predicate<Directory> removed = known ->
                known.version() > addedByVersion && known.member(leaving).isEmpty();
        insist(
                "removing a controller",
                node -> unless(node, removed, () -> node.cluster().remove(leaving)),
                () -> {
                    fleet.retire(fleet.controllers().get(leaving));
                    then.run();
                });
    }

    /** An attempt whose answer was lost may have worked, so the directory is looked at first. */
    private static CompletableFuture<Boolean> unless(
            ControllerNode node, Predicate<Directory> done, Supplier<CompletableFuture<Directory>> change) {
        Directory known = node.directory();
        return known != null && done.test(known)
                ? CompletableFuture.completedFuture(true)
                : change.get().thenApply(done::test);
    }

    void insist(String what, Function<ControllerNode, CompletableFuture<Boolean>> attempt, Runnable then) {
        if (!unfinished.contains(what)) {
            unfinished.add(what);
        }
        seat.call(attempt)
                .whenCompleteAsync(
                        (worked, failure) -> {
                            if (Boolean.TRUE.equals(worked)) {
                                unfinished.remove(what);
                                log.loop().execute(then);
                            } else {
                                log.loop().schedule(RETRY_MS, MILLISECONDS, () -> insist(what, attempt, then));
                            }
                        },
                        log.loop());
    }

    static NetworkConfig edit(NetworkConfig network, int pick) {
        NetworkConfig.Builder next = network.toBuilder();
        switch (pick % 4) {
            case 0, 1 -> {
                for (ChannelConfig.Builder channel : next.getChannelsBuilderList()) {
                    if (channel.getTiersCount() > 1) {
                        channel.removeTiers(pick / 4 % channel.getTiersCount());
                    }
                }
            }
            case 2 -> next.getSitesBuilderList().forEach(site -> site.setTvShare(0.2));
            default -> next.getPolicyBuilder().setMaxGroups(1 + pick / 4 % 2).setMinScore(3, 3.0);
        }
        return next.build();
    }
}
