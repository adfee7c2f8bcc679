package tv.tiercast.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import com.google.protobuf.Message;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import tv.tiercast.api.client.ClientProfile;
import tv.tiercast.api.client.OperatorClient;
import tv.tiercast.api.model.Empty;
import tv.tiercast.api.model.Status;
import tv.tiercast.api.model.TicketRequest;
import tv.tiercast.api.wire.Endpoint;
import tv.tiercast.api.wire.Endpoints;
import tv.tiercast.api.wire.MemberAddresses;
import tv.tiercast.cli.Distribution;
import tv.tiercast.lab.fleet.Ports;
import tv.tiercast.replication.Member;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.OperationFailedException;
import tv.tiercast.runtime.SiteSet;

/** Three controllers, a forwarder, an agent and its standby, set up with the commands that an operator would type. */
final class LocalCluster implements AutoCloseable {
    static final Path EXAMPLE = Distribution.ROOT.resolve("examples/network");
    static final SiteSet SITES = SiteSet.parse("0-3");

    final Distribution tiercast;
    final Path keys;
    final Address forwarder;
    final Address agent;
    final Address standby;

    private final Path home;
    private final Ports ports = Ports.claim();
    private final List<Member> founders = new ArrayList<>();
    private final Map<Integer, Distribution.Command> controllers = new HashMap<>();

    private Distribution.Command agentProcess;
    private Distribution.Command standbyProcess;

    LocalCluster(Path home) {
        this.home = home;
        tiercast = new Distribution(home);
        keys = home.resolve("keys");
        forwarder = ports.take();
        agent = ports.take();
        standby = ports.take();
    }

    void start(Path network) throws Exception {
        List<Distribution.Command> steps = found(network);
        for (String role : List.of("agent", "forwarder", "monitor")) {
            steps.add(tiercast.start("keys", "enrol", keys, role, role, "--sites", SITES));
        }
        steps.add(tiercast.start("keys", "enrol", keys, "agent", "standby", "--sites", SITES));
        for (Distribution.Command step : steps) {
            step.ends(0);
        }
        startForwarder("forwarder", forwarder, "tables");
        agentProcess = startAgent("agent", agent, "any");
        standbyProcess = startAgent("standby", standby, "standby");
        startControllers(0, 1, 2);
        awaitStatus(status -> status.getServing() && status.getTotals().getSitesConnected() == SITES.size());
    }

    /** Starts only the controllers, which can enrol sites. */
    void startCentre(Path network) throws Exception {
        for (Distribution.Command step : found(network, "--enrol-sites")) {
            step.ends(0);
        }
        startControllers(0, 1, 2);
        awaitStatus(Status::getServing);
    }

    /** Makes the keys, and returns the controllers' running {@code init} commands. */
    private List<Distribution.Command> found(Path network, String... flags) throws Exception {
        List<Object> create = new ArrayList<>(List.of("keys", "create", keys));
        create.addAll(List.of(flags));
        for (int id = 0; id < 3; id++) {
            String addresses = freeAddresses();
            founders.add(MemberAddresses.parse(id, addresses));
            create.add("--controller=" + addresses);
        }
        tiercast.run(create.toArray());
        ClientProfile.load(keys.resolve("cluster.json")).save(profileFile());
        List<Distribution.Command> steps = new ArrayList<>();
        for (int id = 0; id < 3; id++) {
            steps.add(tiercast.start(
                    "init", "--keys", keysOf(id), "--data", dataOf(id), "--network", network, "--shards", 4));
        }
        return steps;
    }

    /** Starts a second standby. */
    Distribution.Command addThirdAgent(Address third) throws Exception {
        tiercast.run("keys", "enrol", keys, "agent", "third", "--sites", SITES);
        Distribution.Command process = startAgent("third", third, "standby");
        process.says("standing by");
        return process;
    }

    /** Moves every site to a new agent and a new forwarder. */
    void moveSites() throws Exception {
        Address otherForwarder = ports.take();
        for (String role : List.of("agent", "forwarder")) {
            tiercast.run("keys", "enrol", keys, role, "other-" + role, "--sites", SITES);
        }
        startForwarder("other-forwarder", otherForwarder, "other-tables");
        startAgent("other-agent", ports.take(), "take_over", otherForwarder);
    }

    /** Starts a standby that may open so many files, with sites 0 and 1 in a lane each. */
    Distribution.Command addStandbyOfTwoLanes(int mostFiles, Address first, Address second) throws Exception {
        tiercast.run("keys", "enrol", keys, "agent", "lanes", "--sites", SITES);
        Path file = Files.writeString(
                home.resolve("lanes.yaml"), """
                keys: keys/lanes
                controllers: ['%s']
                role: standby
                http: true
                lanes:
                  - {sites: 0, listen: '%s', forwarder: '%s'}
                  - {sites: 1, listen: '%s', forwarder: '%3$s'}
                """.formatted(founders.get(0).siteAddress(), first, forwarder, second));
        return tiercast.startProgram(List.of(
                "sh",
                "-c",
                "ulimit -n " + mostFiles + " && exec \"$0\" agent --config \"$1\"",
                Distribution.LAUNCHER.toString(),
                file.toString()));
    }

    private Distribution.Command startAgent(String name, Address listen, String role) throws Exception {
        return startAgent(name, listen, role, forwarder);
    }

    private Distribution.Command startAgent(String name, Address listen, String role, Address itsForwarder)
            throws Exception {
        return tiercast.start(
                "agent",
                "--keys",
                keys.resolve(name),
                "--controller",
                join(Member::siteAddress),
                "--sites",
                SITES,
                "--listen",
                listen,
                "--http",
                "--role",
                role,
                "--forwarder",
                itsForwarder);
    }

    private void startForwarder(String name, Address listen, String folder) throws Exception {
        tiercast.start("forwarder", "--keys", keys.resolve(name), "--listen", listen, "--data", home.resolve(folder));
    }

    /** Waits until tickets name the standby. */
    void awaitStandby() throws InterruptedException {
        TicketRequest request =
                TicketRequest.newBuilder().setViewer(1).setSite("0").build();
        eventually(
                () -> assertThat(call(Endpoints.TICKET, request).getStandby()).isEqualTo(standby.toString()));
    }

    String ticket(int viewer, int site) throws Exception {
        return tiercast.run("ticket", viewer, "--site", site, "--json")
                .json()
                .get("ticket")
                .asText();
    }

    /** Starts the Python example at the first agent's address. */
    Distribution.Command python(String ticket, String... flags) {
        return runPython("examples/python/viewer.py", ticket, flags);
    }

    Distribution.Command pythonBehindANat(String ticket, String... flags) {
        return runPython("cli/src/test/players/behind_nat.py", ticket, flags);
    }

    /** The Python example's own tests, which need no agent. */
    Distribution.Command pythonTests() {
        return startPython("cli/src/test/players/test_viewer.py", List.of());
    }

    private Distribution.Command runPython(String file, String ticket, String... flags) {
        List<String> arguments = new ArrayList<>(List.of(agent.toString(), ticket));
        arguments.addAll(List.of(flags));
        return startPython(file, arguments);
    }

    private Distribution.Command startPython(String file, List<String> arguments) {
        List<String> words = new ArrayList<>(
                List.of("python3", "-B", Distribution.ROOT.resolve(file).toString()));
        words.addAll(arguments);
        try {
            return tiercast.startProgram(words);
        } catch (IOException e) {
            return abort("this machine has no python3");
        }
    }

    List<Address> apiAddresses() {
        return founders.stream().map(Member::apiAddress).toList();
    }

    String freeAddresses() {
        return ports.take() + "," + ports.take().port() + "," + ports.take().port();
    }

    void startControllers(int... ids) throws Exception {
        for (int id : ids) {
            controllers.put(
                    id,
                    tiercast.start(
                            "controller",
                            "--keys",
                            keysOf(id),
                            "--data",
                            dataOf(id),
                            "--peer",
                            join(Member::peerAddress)));
        }
        for (int id : ids) {
            controllers.get(id).says("controller ready");
        }
    }

    /** The process that records a controller's history, if one is running. */
    Optional<ProcessHandle> recorderOf(int id) {
        return controllers.get(id).process().children().findFirst();
    }

    void kill(int... ids) {
        end(Process::destroyForcibly, ids);
    }

    /** As a service manager stops them. */
    void stop(int... ids) {
        end(Process::destroy, ids);
    }

    /** All at once, or the last would have time to adjust to the loss of the first. */
    private void end(Consumer<Process> signal, int... ids) {
        Arrays.stream(ids).forEach(id -> signal.accept(controllers.get(id).process()));
        Arrays.stream(ids).forEach(id -> controllers.get(id).process().onExit().join());
    }

    void killBothAgents() {
        standbyProcess.process().destroyForcibly().onExit().join();
        killAgent();
    }

    /** Asks it to stop, and returns at once. */
    Distribution.Command stopAgent() {
        agentProcess.process().destroy();
        return agentProcess;
    }

    Address freeAddress() {
        return ports.take();
    }

    void startAgentAgain() throws Exception {
        agentProcess = startAgent("agent", agent, "any");
    }

    void killAgent() {
        agentProcess.process().destroyForcibly().onExit().join();
    }

    Path keysOf(int id) {
        return keys.resolve("controller-" + id);
    }

    Path dataOf(int id) {
        return home.resolve("data-" + id);
    }

    /** The one that commands find by default. */
    Path profileFile() {
        return home.resolve("tiercast/cluster.json");
    }

    ClientProfile profile() {
        return ClientProfile.load(profileFile());
    }

    <Q extends Message, A extends Message> A call(Endpoint<Q, A> endpoint, Q request) {
        try (OperatorClient client = new OperatorClient(profile())) {
            return client.call(endpoint, request);
        }
    }

    void awaitStatus(Predicate<Status> wanted) throws InterruptedException {
        eventually(() -> {
            Status status = call(Endpoints.STATUS, Empty.getDefaultInstance());
            assertThat(wanted.test(status)).as("%s", status).isTrue();
        });
    }

    /** Repeats assertions until they pass, for up to two minutes. */
    static void eventually(Runnable assertions) throws InterruptedException {
        long deadline = System.nanoTime() + TimeUnit.MINUTES.toNanos(2);
        while (true) {
            try {
                assertions.run();
                return;
            } catch (AssertionError | OperationFailedException e) {
                if (System.nanoTime() - deadline > 0) {
                    throw e;
                }
                Thread.sleep(200);
            }
        }
    }

    @Override
    public void close() {
        tiercast.close();
        ports.close();
    }

    private String join(Function<Member, Address> address) {
        return founders.stream().map(address).map(Address::toString).collect(Collectors.joining(","));
    }
}
