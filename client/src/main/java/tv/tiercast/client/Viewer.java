package tv.tiercast.client;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.net.Inet6Address;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ticket.Ticket;
import tv.tiercast.protocol.viewer.Answer;
import tv.tiercast.protocol.viewer.Assignment;
import tv.tiercast.protocol.viewer.Identify;
import tv.tiercast.protocol.viewer.Probe;
import tv.tiercast.protocol.viewer.Request;
import tv.tiercast.protocol.viewer.Train;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.DatagramPort;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.OperationFailedException;
import tv.tiercast.runtime.Platform;
import tv.tiercast.runtime.SleepWatch;

/** One viewer of a site. Any thread may call it. It reports until it or its platform is closed. */
public final class Viewer {
    private static final int MAX_CHANNEL = 65_535;
    public static final int MAX_DEVICE_CHARS = 64;
    private static final long LOOK_UP_EVERY_S = 5;
    private static final Answer SUPERSEDED = Answer.newBuilder()
            .setOutcome(Answer.Outcome.REFUSED)
            .setReason(Reason.SUPERSEDED)
            .build();

    private final long number;
    private final Loop loop;
    private final ViewerListener listener;
    private final SleepWatch sleepWatch;
    private final ViewerSession session;
    private final ViewerPort port;
    private final List<Loop.Timer> timers;
    private final LineProbe line = new LineProbe();
    private final Probe.Builder probe = Probe.newBuilder();
    /** The open request, then at most one that waits for it. */
    private final List<Wish> wishes = new ArrayList<>();

    private final FoundNames book;

    /** All that have no answer yet, even those that have not reached the loop. */
    private final Queue<Wish> owed = new ConcurrentLinkedQueue<>();

    private volatile boolean stopped;
    private Address agentName;
    /** That of the agent that it writes to, while a redirect's name has no address. */
    private Address formerName;
    /** As the agent last named them. */
    private List<Address> standbyNames;

    private KnownAgents agents;
    private List<InetSocketAddress> standbys = List.of();
    /** The port's, as this viewer last read or wrote them. */
    private ViewerPort.Whereabouts shared;

    private record Wish(int channel, long endsKey, boolean tentative, CompletableFuture<Answer> answer) {}

    /** @param device a name that the operator defined, such as {@code tv} */
    public Viewer(Platform platform, Address agent, Ticket ticket, String device, ViewerListener listener) {
        this(platform, agent, null, ticket, device, listener);
    }

    /** @param standby where to turn if {@code agent} has already failed; an agent that answers names its own */
    public Viewer(
            Platform platform,
            Address agent,
            @Nullable Address standby,
            Ticket ticket,
            String device,
            ViewerListener listener) {
        this(platform, agent, standby, ticket, device, listener, FoundNames::askTheSystem);
    }

    Viewer(
            Platform platform,
            Address agent,
            @Nullable Address standby,
            Ticket ticket,
            String device,
            ViewerListener listener,
            Function<Address, List<InetSocketAddress>> resolver) {
        this(
                new ViewerPort(platform, () -> platform.newLoop("viewer"), agent, standby, resolver, true),
                ticket,
                device,
                listener);
    }

    /** One of the viewers that share a port and its loop. */
    public Viewer(ViewerPort port, Ticket ticket, String device, ViewerListener listener) {
        if (device.length() > MAX_DEVICE_CHARS) {
            throw new BadInputException("a device's name has at most " + MAX_DEVICE_CHARS + " characters");
        }
        ViewerPort.Whereabouts start = port.whereabouts;
        this.shared = start;
        this.agents = start.agents();
        this.agentName = start.agentName();
        this.formerName = agentName;
        this.standbyNames = start.standbyNames();
        this.port = port;
        this.number = ticket.viewer();
        this.listener = new GuardedListener(listener);
        this.loop = port.loop;
        this.book = port.book;
        this.sleepWatch = new SleepWatch(port.platform, loop);
        this.session = new ViewerSession(ticket, device, new Host());
        port.add(number, this);
        loop.execute(this::followStandbys);
        loop.execute(this::report);
        timers = List.of(loop.every(1, SECONDS, this::report), loop.every(LOOK_UP_EVERY_S, SECONDS, this::lookUpNames));
    }

    /** Any free port, on loopback unless the agent is elsewhere. */
    public static Address localAddressFor(InetSocketAddress agent) {
        if (!agent.getAddress().isLoopbackAddress()) {
            return ViewerPort.everywhere(agent);
        }
        return agent.getAddress() instanceof Inet6Address ? new Address("::1", 0) : Address.loopback(0);
    }

    /**
     * Joins or changes channel. The answer is admitted or refused, never pending: it waits for as long as the outcome
     * is unknown. A call that is overtaken by another before it was sent is refused as superseded. If the
     * platform stops first, the future fails with an {@link OperationFailedException}.
     */
    public CompletableFuture<Answer> tune(int channel) {
        if (channel < 1 || channel > MAX_CHANNEL) {
            throw new BadInputException("channel " + channel + " is not from 1 to " + MAX_CHANNEL);
        }
        return ask(channel, 0, false);
    }

    /** Ends the session. Without it the site keeps the viewer's place for 260 s. */
    public CompletableFuture<Answer> leave() {
        return leave(0);
    }

    /**
     * The same, but refused as superseded if another player has been admitted as this viewer since.
     *
     * @param requestKey {@code made_under ^ id} of the answer that admitted this player; 0 for any
     */
    public CompletableFuture<Answer> leave(long requestKey) {
        return ask(0, requestKey, false);
    }

    /** The same, for a viewer that may yet watch on: a site that cannot begin on it at once refuses it. */
    public CompletableFuture<Answer> tryToLeave(long requestKey) {
        return ask(0, requestKey, true);
    }

    /**
     * For a listener that must first store the key that {@link ViewerListener#onRequest} is giving it, and only there. The
     * request is sent once this is true. If it is false, the request is refused as {@code FORWARDER_DOWN}, unsent.
     */
    @SuppressWarnings("FutureReturnValueIgnored") // nothing follows from it
    public void holdRequestUntil(CompletionStage<Boolean> stored) {
        session.holdRequest();
        stored.whenComplete((isStored, failure) -> loop.execute(() -> {
            if (!stopped) {
                session.releaseRequest(failure == null && isStored, nowUs());
            }
        }));
    }

    /** Says Hello without asking for anything. If the viewer has a place from before, the listener is told of it. */
    public void greet() {
        loop.execute(() -> session.onAgentFound(nowUs()));
    }

    /** Measures and reports now, as for a link that has only just become known. */
    public void reportNow() {
        loop.execute(this::report);
    }

    /** Falls silent without leaving. What has no answer yet fails, as when the platform stops. */
    public void close() {
        port.remove(number, this);
        timers.forEach(Loop.Timer::cancel);
        abandon();
    }

    private CompletableFuture<Answer> ask(int channel, long endsKey, boolean tentative) {
        Wish wish = new Wish(channel, endsKey, tentative, new CompletableFuture<>());
        owed.add(wish);
        if (stopped) {
            abandon();
        }
        loop.execute(() -> {
            @Nullable Wish overtaken = wishes.size() > 1 ? wishes.remove(1) : null;
            wishes.add(wish);
            askNext();
            if (overtaken != null) {
                grant(overtaken, SUPERSEDED);
            }
        });
        return wish.answer();
    }

    private void grant(Wish wish, Answer answer) {
        owed.remove(wish);
        wish.answer().complete(answer);
    }

    void abandon() {
        stopped = true;
        for (Wish wish = owed.poll(); wish != null; wish = owed.poll()) {
            wish.answer()
                    .completeExceptionally(new OperationFailedException(
                            "the viewer or its platform has stopped, so the outcome is unknown"));
        }
    }

    private void askNext() {
        noticeSleep();
        if (!stopped && !session.busy() && !wishes.isEmpty()) {
            Wish next = wishes.get(0);
            session.request(next.channel(), next.endsKey(), next.tentative(), nowUs());
        }
    }

    private void noticeSleep() {
        if (sleepWatch.hasJustWoken()) {
            session.onWake(nowUs());
        }
    }

    private void report() {
        noticeSleep();
        Measurement seen = listener.measure();
        Measurement link = line.complete(seen);
        session.measured(nowUs(), link.bandwidthKbps(), link.receivedKbps(), link.lossPpm(), link.burstPackets());
        session.setRecentLoss(seen.recent());
        int length = session.writeReport(port.buffer);
        if (length > 0) {
            sendToAgent(length);
        }
        probe.setId(probe.getId() + 1).setDatagrams(port.isAtScreen ? line.nextTrain(seen) : 0);
        if (probe.getDatagrams() > 0) {
            session.probe(probe.build());
        }
    }

    void onDatagram(byte[] data, int length) {
        session.onDatagram(data, length, nowUs());
        if (!session.isMoving() && !isAgentFound()) {
            agentName = formerName; // it has the site again
        }
    }

    private boolean isAgentFound() {
        return !book.addressesOf(agentName).isEmpty();
    }

    /** A redirect's look-up gets a head start, since a Welcome from the agent that was left would end the move. */
    private void sendToAgent(int length) {
        if (isAgentFound() || session.hasLostAgent(nowUs())) {
            port.socket.send(agents.agent(), port.buffer, length);
        }
    }

    /** Reports get no reply, so nothing else would show that a name has moved to another address. */
    private void lookUpNames() {
        book.lookUp(agentName);
        standbyNames.forEach(book::lookUp);
    }

    /** The name may have moved ahead of the site, so an unredirected viewer follows only if its agent no longer answers. */
    void onFound(Address name) {
        if (name.equals(agentName) && !book.addressesOf(name).contains(agents.agent())) {
            InetSocketAddress before = agents.agent();
            if (session.isMoving()) {
                followRedirect();
            } else if (session.hasLostAgent(nowUs())) {
                followName();
            }
            if (agents.agent().equals(before)) {
                session.doubtAgent(nowUs());
            } else {
                session.onAgentFound(nowUs());
            }
        }
        if (standbyNames.contains(name) && !addressesOfStandbys().equals(standbys)) {
            placeStandbys();
        }
    }

    private void shareWhereabouts() {
        shared = new ViewerPort.Whereabouts(agentName, standbyNames, agents);
        port.whereabouts = shared;
    }

    private void followOthers() {
        if (!port.whereabouts.equals(shared)) {
            shared = port.whereabouts;
            agentName = shared.agentName();
            standbyNames = shared.standbyNames();
            agents = shared.agents();
            placeStandbys();
            session.onNameFollowed();
        }
    }

    private void followRedirect() {
        book.addressesOf(agentName).stream().findFirst().ifPresent(next -> agents = agents.movedTo(next));
    }

    private void followName() {
        InetSocketAddress before = agents.agent();
        agents = agents.foundAt(book.addressesOf(agentName), standbys);
        if (!agents.agent().equals(before)) {
            session.onNameFollowed();
        }
    }

    private void followStandbys() {
        placeStandbys();
        standbyNames.forEach(book::lookUp);
    }

    private void placeStandbys() {
        standbys = addressesOfStandbys();
        agents = agents.withStandbys(standbys);
    }

    private List<InetSocketAddress> addressesOfStandbys() {
        return standbyNames.stream()
                .flatMap(name -> book.addressesOf(name).stream().limit(1))
                .toList();
    }

    private long nowUs() {
        return Math.floorDiv(loop.nowNanos(), 1_000);
    }

    private final class Host implements SessionHost {
        @Override
        public byte[] buffer() {
            return port.buffer;
        }

        @Override
        public void send(int length) {
            sendToAgent(length);
        }

        @Override
        public long nonce() {
            return port.platform.randomLong();
        }

        @Override
        public void wakeAt(long atUs) {
            loop.schedule(atUs - nowUs(), MICROSECONDS, () -> {
                if (!stopped) {
                    session.onTimer(Math.max(atUs, nowUs()));
                }
            });
        }

        @Override
        public boolean isRelayed() {
            return !port.isAtScreen;
        }

        @Override
        public void onWelcome(boolean ticketLapsed) {
            shareWhereabouts();
            listener.onWelcome(ticketLapsed);
        }

        @Override
        public void onAssignment(Assignment assignment) {
            line.onAssignment(assignment.getKbps(), assignment.getReason());
            listener.onAssignment(assignment);
        }

        @Override
        public void onRequest(Request request) {
            listener.onRequest(request.getMadeUnder() ^ request.getId());
        }

        @Override
        public void onShutOut() {
            listener.onShutOut();
        }

        @Override
        public void onTrain(Train train) {
            // Times of reading show the process and not the line. Without the cookie, no full train comes.
            long arrivedUs = port.socket.arrivedUs();
            if (train.getId() == probe.getId() && arrivedUs != DatagramPort.UNDATED) {
                probe.setCookie(train.getCookie());
                if (!train.getPadding().isEmpty()) {
                    line.onDatagram(arrivedUs);
                }
            }
        }

        @Override
        public void onSettled(Answer answer) {
            shareWhereabouts();
            Wish settled = wishes.remove(0);
            if (answer.getOutcome() == Answer.Outcome.REFUSED) {
                listener.onRefusal(answer);
            }
            askNext();
            grant(settled, answer);
        }

        @Override
        public void onRedirect(Address next) {
            formerName = isAgentFound() ? agentName : formerName;
            agentName = next;
            followRedirect();
            book.lookUp(next);
        }

        @Override
        public boolean hasFoundAgent() {
            return isAgentFound();
        }

        @Override
        public void onAgentLost() {
            followOthers();
            followName();
            book.lookUp(agentName);
        }

        @Override
        public boolean hasStandby() {
            return !agents.others().isEmpty();
        }

        @Override
        public void onStandbys(List<Address> named) {
            standbyNames = named;
            followStandbys();
            shareWhereabouts();
        }

        @Override
        public void sendToStandbys(int count, int length) {
            agents.standbys(count).forEach(standby -> port.socket.send(standby, port.buffer, length));
        }

        @Override
        public void onHint(Identify.Cause cause) {
            listener.onHint(cause);
        }
    }
}
