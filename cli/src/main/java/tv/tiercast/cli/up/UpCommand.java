package tv.tiercast.cli.up;

import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tv.tiercast.api.enrol.MachineKeys;
import tv.tiercast.api.wire.JoinTokens;
import tv.tiercast.cli.ReadyFile;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.OperationFailedException;

@Command(
        name = "up",
        description = {
            "Runs all the nodes of a site's machine from one file, enrols it, and restarts a node that ends.",
            "",
            "SIGTERM or Ctrl-C stops the nodes too. They outlive any other end of this command, such as SIGHUP. The next"
                    + " one adopts them, and replaces in turn those whose settings or build have changed. 'tiercast down' stops them meanwhile."
        })
public final class UpCommand implements Callable<Integer> {
    private static final int NOT_ENROLLED = -1;
    private static final Logger LOG = LoggerFactory.getLogger(UpCommand.class);
    /** A machine that has keys starts its nodes after this long, though no controller has answered. */
    private static final Duration WAIT_FOR_NEW_KEYS = Duration.ofSeconds(4);

    private static final Address UNKNOWN_YET = new Address("from-enrolment", 0);

    @Spec
    private CommandSpec spec;

    @Parameters(
            paramLabel = "FILE",
            defaultValue = "/etc/tiercast/site.yaml",
            description = "The machine's YAML file, which docs/site-machines.md describes.")
    private Path path;

    @Option(names = "--check", description = "Only check the file, and print the nodes' commands.")
    private boolean check;

    /** A new token may change it after the nodes have started. */
    private final AtomicInteger enrolledSite = new AtomicInteger(NOT_ENROLLED);

    @Override
    public Integer call() throws IOException {
        SiteFile file = new SiteFile(path);
        List<Address> listed = file.controllers();
        List<NodeLaunch> planned = file.launches(listed.isEmpty() ? List.of(UNKNOWN_YET) : listed);
        file.token().ifPresent(JoinTokens::parse);
        if (check) {
            planned.forEach(
                    node -> spec.commandLine().getOut().println("tiercast " + String.join(" ", node.arguments())));
            return 0;
        }
        if (!System.getProperty("os.name").equals("Linux")) {
            throw new BadInputException("up needs Linux");
        }
        if (StopSignal.hasCome()) { // a process that has given up its rights would not know of it
            DownCommand.stopNodesOf(file.folder());
            return 0;
        }
        OwnProcess.keepOnly(
                planned.stream().flatMap(node -> node.kind().needs.stream()).collect(Collectors.toSet()),
                MachineLock.made(file.folder()),
                List.of(LinuxProcesses.launcher(), "up", "--", path.toString()));
        try (MachineLock run = new MachineLock(file.folder())) {
            Supervisor supervisor = new Supervisor(run.processes(shareMemory(planned), enrolledSite::get));
            StopSignal.stopWith(() -> run.stop(supervisor));
            Supplier<List<Address>> controllers = enrol(file);
            supervise(supervisor, () -> file.launches(controllers.get()), run.ready());
        }
        return 0;
    }

    /** Gets keys if there is a new token, has enrolled ones renewed from now on, and returns the controllers' site ports. */
    private Supplier<List<Address>> enrol(SiteFile file) {
        file.token().ifPresent(token -> join(file.keys(), token));
        if (MachineKeys.isEnrolled(file.keys())) {
            MachineKeys keys = MachineKeys.open(file.keys());
            enrolledSite.compareAndSet(NOT_ENROLLED, keys.site());
            keys.keepRenewed();
            return file.controllers().isEmpty() ? keys::sitePorts : file::controllers;
        }
        if (file.controllers().isEmpty()) {
            throw new BadInputException("this machine is not enrolled. Give its file a 'token' from 'tiercast enrolment"
                    + " tokens', or else 'controllers', with folders from 'tiercast keys enrol' in " + file.keys());
        }
        return file::controllers;
    }

    private void join(Path keys, String token) {
        if (!MachineKeys.isEnrolled(keys)) {
            MachineKeys.join(keys, token);
            return;
        }
        Thread joining = new Thread(
                () -> {
                    try {
                        enrolledSite.set(MachineKeys.join(keys, token).site());
                    } catch (BadInputException | OperationFailedException e) {
                        LOG.warn("Keeping the present keys, since the new token gave none: {}", e.getMessage());
                    }
                },
                "joining");
        joining.setDaemon(true);
        joining.start();
        Uninterruptibles.joinUninterruptibly(joining, WAIT_FOR_NEW_KEYS);
    }

    private static HeapShares shareMemory(List<NodeLaunch> nodes) {
        long bytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        HeapShares heaps = new HeapShares(bytes >> 20, nodes);
        if (heaps.machineMib() < heaps.neededMib()) {
            LOG.warn("These nodes may need {} MiB of memory, and have {}", heaps.neededMib(), heaps.machineMib());
        }
        return heaps;
    }

    private void supervise(Supervisor supervisor, Supplier<List<NodeLaunch>> nodes, Path ready) {
        supervisor.adopt(nodes, MachineLock.nowMs());
        boolean noted = false;
        for (boolean wasReady = false; ; Uninterruptibles.sleepUninterruptibly(MachineLock.TURN)) {
            boolean isReady = supervisor.tend(MachineLock.nowMs());
            noted = isReady && (noted || ReadyFile.write(ready));
            if (isReady && !wasReady) {
                spec.commandLine()
                        .getOut()
                        .println(nodes.get().stream()
                                .map(NodeLaunch::name)
                                .collect(Collectors.joining(", ", "site ready: ", "")));
            } else if (wasReady && !isReady) {
                ready.toFile().delete();
            }
            wasReady = isReady;
        }
    }
}
