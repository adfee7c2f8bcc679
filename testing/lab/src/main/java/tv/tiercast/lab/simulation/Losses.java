package tv.tiercast.lab.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import tv.tiercast.controller.operator.DeclarationOutcome;
import tv.tiercast.controller.operator.Settings;
import tv.tiercast.controller.operator.SiteDeclaration;
import tv.tiercast.controller.restore.Generations;
import tv.tiercast.lab.conduct.RunLog;
import tv.tiercast.simulator.SimDisk;
import tv.tiercast.simulator.World;

/** Takes backups, loses the controllers' disks, and does what the manual then tells an operator to do. */
final class Losses {
    /** For a change to reach the forwarders' disks, and for the sites to be replanned under it. */
    private static final long SPREAD_MS = 2_000;

    private record Backup(Settings settings, List<SiteDeclaration> declarations, List<SimDisk.Copy> disks) {}

    private final World world;
    private final SimFleet fleet;
    private final SimSeat seat;
    private final Chores chores;
    private final RunLog log;
    private final SettingsWatch watch;
    private @Nullable Backup backup;
    private @Nullable KeptChanges changes;
    private boolean prepared;

    Losses(World world, SimFleet fleet, SimSeat seat, Chores chores, RunLog log, SettingsWatch watch) {
        this.world = world;
        this.fleet = fleet;
        this.seat = seat;
        this.chores = chores;
        this.log = log;
        this.watch = watch;
    }

    /** Plays {@link Twist.Kind#EARLY_BACKUP}. */
    void prepare(int pick) {
        KeptChanges kept = new KeptChanges(chores.network(), pick, world.random()::nextLong);
        changes = kept;
        chores.onApplied(kept.network());
        if (pick / 16 % 2 == 1) {
            chores.applyAfterLosses();
        }
        change(
                kept::beforeBackup,
                () -> later(() -> {
                    backUp();
                    change(kept::afterBackup, () -> later(() -> prepared = true));
                }));
    }

    boolean isPrepared() {
        return prepared;
    }

    void backUp() {
        backup = now();
    }

    /** Kills every controller and restores the backup. Returns what starts them again. */
    Runnable restore() {
        Backup from = backup == null ? now() : backup;
        List<Runnable> restarts = fleet.founders().stream().map(SimHost::kill).toList();
        Settings restored = Generations.restored(from.settings);
        watch.startFrom(restored);
        fleet.createCluster(restored.toBuilder()
                .addAllRestoredDeclarations(from.declarations)
                .build());
        return () -> {
            restarts.forEach(Runnable::run);
            carryOn();
        };
    }

    /** The same, but one controller keeps its disk, which may be as old as the backup. */
    Runnable recover(int pick, Runnable whenServing) {
        Backup from = backup == null || pick / 3 % 4 == 0 ? null : backup;
        List<Runnable> restarts = fleet.founders().stream().map(SimHost::kill).toList();
        int survivor = pick % fleet.founders().size();
        fleet.loseDisksBut(survivor);
        if (from != null) {
            fleet.founders().get(survivor).machine().disk().restore(from.disks.get(survivor));
        }
        watch.startFrom(watch.newest().toBuilder().setRevision(0).build());
        return () -> {
            restarts.forEach(Runnable::run);
            chores.insist(
                    "the recovery",
                    node -> CompletableFuture.completedFuture(
                            !node.recover() && fleet.ailments().isEmpty()),
                    () -> {
                        whenServing.run();
                        carryOn();
                    });
        };
    }

    /** What is wrong with the settings once the faults are long over. */
    List<String> flaws() {
        return changes == null ? List.of() : changes.missingFrom(watch.newest(), chores.network());
    }

    private void carryOn() {
        if (changes == null) {
            return;
        }
        change(changes::afterLoss, () -> {});
        chores.repeatConfigChange();
        // No disk that is left may hold these.
        List<SiteDeclaration> pending = seat.notInForce();
        if (!pending.isEmpty()) {
            chores.insist(
                    "repeating the budgets that were pending",
                    node -> node.operator()
                            .declare(pending)
                            .thenApply(outcomes -> outcomes.stream()
                                    .allMatch(outcome -> outcome.getState() != DeclarationOutcome.State.UNKNOWN)),
                    () -> {});
        }
    }

    private Backup now() {
        return new Backup(
                Generations.backedUp(watch.newest()),
                seat.newestDeclarations(),
                fleet.founders().stream()
                        .map(host -> host.machine().disk().copy())
                        .toList());
    }

    private void change(UnaryOperator<Settings> edit, Runnable then) {
        chores.insist(
                "a change of the settings",
                node -> {
                    Settings now = node.operator().settings();
                    if (now.getRevision() == 0 || now.getGenerationDue()) {
                        return CompletableFuture.completedFuture(false);
                    }
                    return node.operator().updateSettings(edit.apply(now));
                },
                then);
    }

    private void later(Runnable task) {
        log.loop().schedule(SPREAD_MS, MILLISECONDS, task);
    }
}
