package tv.tiercast.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.api.client.OperatorClient;
import tv.tiercast.api.model.ControllerStatus;
import tv.tiercast.api.model.Status;
import tv.tiercast.api.wire.Endpoints;
import tv.tiercast.cli.Distribution;

/** Replacing controllers and restoring from a backup, by the documented commands, while viewers watch. */
class ClusterChangeIT {
    @Test
    void viewersWatchThroughGrowthLossAndRestore(@TempDir Path home) throws Exception {
        try (LocalCluster cluster = new LocalCluster(home)) {
            cluster.start(LocalCluster.EXAMPLE.resolve("network.yaml"));
            try (ViewerCrowd crowd = new ViewerCrowd(cluster)) {
                crowd.gather();
                addOneAndRemoveAnother(cluster, crowd);
                replaceOneThatIsLost(cluster, crowd);
                loseEveryDiskAndRestore(cluster, crowd, home.resolve("backup.json"));
            }
        }
    }

    @Test
    void twoLostDisksAreRecoveredFromAThirdThatLags(@TempDir Path home) throws Exception {
        try (LocalCluster cluster = new LocalCluster(home)) {
            cluster.start(LocalCluster.EXAMPLE.resolve("network.yaml"));
            try (ViewerCrowd crowd = new ViewerCrowd(cluster)) {
                crowd.gather();
                cluster.tiercast.run("cluster", "recover").says("nothing to recover");
                cluster.tiercast.run("cluster", "safe-to-restart", "controller", 0, "--wait", "1m");
                cluster.kill(0);
                cluster.tiercast.run("budget", "harbour", 800);
                crowd.tune(1, 2);
                cluster.kill(1, 2);
                for (int id : List.of(1, 2)) {
                    MoreFiles.deleteRecursively(cluster.dataOf(id), RecursiveDeleteOption.ALLOW_INSECURE);
                }
                cluster.startControllers(0, 1, 2);
                recover(cluster);

                crowd.assertPromisesKept();
                assertThat(crowd.heard(1).getChannel()).isEqualTo(2);
                cluster.tiercast.run("site", "harbour").says("Budget +800.0");
                crowd.tune(1, 3);
                crowd.assertPromisesKept();
                try (OperatorClient client = new OperatorClient(cluster.profile())) {
                    LocalCluster.eventually(
                            () -> assertThat(client.call(Endpoints.AUDIT).getEntriesList())
                                    .anyMatch(entry -> entry.getAction().equals("cluster recover")
                                            && entry.getDetail().startsWith("shards: the directory, 0, 1")));
                }
            }
        }
    }

    private static void recover(LocalCluster cluster) throws Exception {
        cluster.awaitStatus(status -> status.getLostCopiesCount() == status.getShardsCount() + 1);
        cluster.tiercast.start("status").ends(1).says("lost at controllers 1, 2.*cluster recover");
        Distribution.Command asked =
                cluster.tiercast.start("cluster", "recover").ends(1);
        asked.says("and the directory: lost at controller 1 and controller 2; left at controller 0");
        asked.says("--accept-loss");
        cluster.tiercast.start("status").ends(1);
        cluster.tiercast.run("cluster", "recover", "--accept-loss");
        cluster.awaitStatus(
                status -> status.getTotals().getViewers() == ViewerCrowd.SIZE && status.getAlarmsCount() == 0);
    }

    private static void addOneAndRemoveAnother(LocalCluster cluster, ViewerCrowd crowd) throws Exception {
        cluster.tiercast
                .run("cluster", "add", cluster.freeAddresses(), "--keys", cluster.keys)
                .says("Controller 3 is listed");
        cluster.startControllers(3);
        cluster.tiercast.run("cluster", "remove", 0);
        cluster.tiercast.run("cluster", "remove", 0).says("nothing to remove");
        cluster.awaitStatus(status -> ids(status).equals(List.of(1, 2, 3)) && status.getServing());
        crowd.tune(1, 2);
        crowd.assertPromisesKept();
    }

    private static void replaceOneThatIsLost(LocalCluster cluster, ViewerCrowd crowd) throws Exception {
        cluster.tiercast
                .run("cluster", "safe-to-restart", "controller", 2, "--wait", "1m")
                .says("Safe to restart");
        cluster.tiercast
                .run("cluster", "safe-to-restart", "forwarder", "all", "--wait", "1m")
                .says("A Linux bridge keeps pictures running");
        cluster.tiercast.start("cluster", "gone", 1).ends(1).says("controller 1 is running");
        // One that is lost while another restarts stops the shards until the operator gives it up.
        cluster.kill(2, 1);
        cluster.startControllers(2);
        cluster.profile().without(3).save(cluster.profileFile());
        cluster.awaitStatus(
                status -> !status.getServing() && status.getAwaitedList().equals(List.of(1)));
        cluster.tiercast
                .start("cluster", "safe-to-restart", "controller", 3)
                .ends(1)
                .says("controller 1 is unreachable");
        Object[] replacing = {"cluster", "replace", cluster.freeAddresses(), "--gone", 1, "--keys", cluster.keys};
        Distribution.Command replace = cluster.tiercast.start(replacing);
        replace.says("Waiting for controller 4 to start");
        cluster.startControllers(4);
        replace.ends(0);
        cluster.tiercast.run(replacing).says("nothing to do");
        cluster.awaitStatus(status -> ids(status).equals(List.of(2, 3, 4)) && status.getAlarmsCount() == 0);
        crowd.tune(1, 3);
        crowd.assertPromisesKept();
    }

    private static void loseEveryDiskAndRestore(LocalCluster cluster, ViewerCrowd crowd, Path backup) throws Exception {
        cluster.tiercast.run("budget", "airport", 900);
        cluster.tiercast.run("backup", backup);
        crowd.tune(1, 1);
        cluster.tiercast.run("budget", "harbour", 800);
        cluster.kill(2, 3, 4);
        List<Distribution.Command> restores = new ArrayList<>();
        for (int id : List.of(2, 3, 4)) {
            MoreFiles.deleteRecursively(cluster.dataOf(id), RecursiveDeleteOption.ALLOW_INSECURE);
            restores.add(cluster.tiercast.start(
                    "restore", backup, "--keys", cluster.keysOf(id), "--data", cluster.dataOf(id)));
        }
        for (Distribution.Command restore : restores) {
            restore.ends(0);
        }
        cluster.startControllers(2, 3, 4);
        cluster.awaitStatus(
                status -> status.getTotals().getViewers() == ViewerCrowd.SIZE && status.getAlarmsCount() == 0);
        crowd.assertPromisesKept();
        assertThat(crowd.heard(1).getChannel()).isEqualTo(1);
        cluster.tiercast.run("site", "airport").says("Budget +900.0");
        cluster.tiercast.run("site", "harbour").says("Budget +800.0");
        crowd.tune(1, 2);
        crowd.assertPromisesKept();
    }

    private static List<Integer> ids(Status status) {
        return status.getControllersList().stream().map(ControllerStatus::getId).toList();
    }
}
