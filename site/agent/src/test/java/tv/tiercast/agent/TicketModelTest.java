package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.agent.ScriptedControllers.SITE;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tv.tiercast.agent.web.SimulatedBrowser;
import tv.tiercast.agent.web.SimulatedWebPort;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.TicketTerm;
import tv.tiercast.protocol.ticket.MasterKeys;
import tv.tiercast.protocol.ticket.SiteKey;
import tv.tiercast.protocol.ticket.Ticket;
import tv.tiercast.protocol.viewer.Assignment;
import tv.tiercast.runtime.Address;
import tv.tiercast.simulator.Machine;

/** Plays one viewer's tickets over every transport, through expiries, rotations and takeovers, against a plain model. */
class TicketModelTest {
    private static final int STEPS = 150;
    private static final int MOST_SOCKETS = 6;
    private static final int SHOW = -1;
    private static final int LEAVE = 0;

    private enum Way {
        DATAGRAMS,
        HTTP,
        SOCKET,
        /** CMCD, with a pass. */
        PASS
    }

    /** A player that has fallen silent, and hears whatever is still sent to it. */
    private record Listener(Ticket ticket, BooleanSupplier heardOfAChannel) {
        /** Whether it has heard of one since the last call. */
        boolean takeNews() {
            return heardOfAChannel.getAsBoolean();
        }
    }

    private final List<Ticket> tickets = new ArrayList<>();
    private final List<Listener> listeners = new ArrayList<>();
    private final List<SimulatedBrowser> sockets = new ArrayList<>();
    private final List<String> story = new ArrayList<>();
    private AgentRig rig;
    private Random random;
    private Machine owner;
    private Address ownersAddress = AgentRig.AGENT;
    private SimulatedWebPort web;
    private int newestKey = 1;
    private boolean narrow;
    private int turnedAway;

    // The model. Without a session, nothing governs.
    private Ticket governing;
    private final List<Ticket> shownInSession = new ArrayList<>();

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("ticketSeeds", 12));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void onlyValidTicketsAndTheOneThatGovernsAreHonoured(long seed) {
        rig = new AgentRig(seed);
        random = new Random(seed);
        owner = rig.agent;
        openWebPort();
        rotateKeys();
        issue();
        for (int step = 0; step < STEPS; step++) {
            passImminentExpiries();
            List<Listener> shutOut =
                    listeners.stream().filter(each -> !mayHear(each.ticket)).toList();
            shutOut.forEach(Listener::takeNews);

            takeStep();

            assertThat(shutOut).as("%s", story).noneMatch(Listener::takeNews);
            checkLedger();
        }
        assertThat(turnedAway).as("ended tickets that met a session").isPositive();
    }

    private void takeStep() {
        switch (random.nextInt(20)) {
            case 0, 1, 2 -> issue();
            case 3 -> passTime(40_000);
            case 4 -> rotateKeys();
            case 5 -> replaceOwner();
            case 6, 7 -> changeBudget();
            case 8 -> use(LEAVE);
            case 9, 10, 11, 12, 13 -> use(5 + random.nextInt(2));
            default -> use(SHOW);
        }
    }

    private void issue() {
        TicketTerm term = TicketTerm.newBuilder()
                .setIssuedUs(tickets.size() + 1L)
                .setExpiresS(random.nextInt(3) == 0 ? 0 : nowS() + 15 + random.nextInt(60))
                .build();
        tickets.add(SiteKey.derive(rig.controllers.masters.get(random.nextInt(2)), SITE)
                .issue(1, random.nextBoolean() ? Priority.PREMIUM : Priority.BASIC, term, "line" + random.nextInt(2)));
    }

    /** Adds a key, and retires all but the one before it. */
    private void rotateKeys() {
        story.add("rotation");
        rig.controllers.masters = List.of(
                MasterKeys.newest(rig.controllers.masters), MasterKeys.generate(newestKey + 1, random::nextLong));
        passTime(45_000);
    }

    private void replaceOwner() {
        if (random.nextBoolean()) {
            story.add("restart");
            owner.restart();
        } else {
            story.add("takeover");
            ownersAddress = Address.loopback(ownersAddress.port() + 1);
            Machine standby = rig.startStandby("agent-" + ownersAddress.port(), ownersAddress);
            passTime(4_000);
            owner.kill();
            owner = standby;
        }
        passTime(10_000);
        openWebPort();
    }

    private void changeBudget() {
        narrow = !narrow;
        rig.controllers.declare(narrow ? 1_600 : 100_000);
        rig.run(2_000);
    }

    private void use(int wish) {
        Ticket ticket = tickets.get(Math.max(0, tickets.size() - 1 - random.nextInt(4)));
        Way way = Way.values()[random.nextInt(wish == SHOW ? 4 : 3)];
        story.add(way + " " + wish + " with " + (isValid(ticket) ? "valid " : "ended ") + issuedUs(ticket));

        boolean answered = way == Way.DATAGRAMS ? sendDatagrams(ticket, wish) : call(way, ticket, wish);

        if (governing != null || isValid(ticket)) {
            assertThat(answered).as("%s", story).isEqualTo(mayHear(ticket));
            turnedAway += answered ? 0 : 1;
        }
        if (wish == LEAVE && mayHear(ticket)) {
            governing = null;
            shownInSession.clear();
        } else if (way == Way.PASS) {
            governing =
                    governing != null && isValid(ticket) && issuedUs(ticket) > issuedUs(governing) ? ticket : governing;
        } else if (isValid(ticket) && (governing != null || wish != SHOW)) {
            shownInSession.add(ticket);
            if (governing == null || !isValid(governing) || issuedUs(ticket) > issuedUs(governing)) {
                governing = ticket;
            }
        }
    }

    /** Returns whether it was told any more than that its ticket has expired. */
    private boolean sendDatagrams(Ticket ticket, int wish) {
        Player player = new Player(rig, ticket);
        player.agent = ownersAddress.resolve();
        player.ask(wish == SHOW ? Ledger.MAX_CHANNEL + 1 : wish);
        rig.run(3_000);
        player.mute = true;
        player.reporting = false;
        rig.run(100);
        listeners.add(new Listener(ticket, () -> {
            boolean heard = player.assignment.getChannel() != 0;
            player.assignment = Assignment.getDefaultInstance();
            return heard;
        }));
        return player.assignment.getNumber() != 0
                || (player.settled != null && player.settled.getReason() != Reason.TICKET_EXPIRED);
    }

    private boolean call(Way way, Ticket ticket, int wish) {
        SimulatedBrowser browser = web.browser();
        String bearer = "Bearer " + ticket.toText();
        String tune = "'device': 'tv', 'channel': " + wish;
        if (way == Way.SOCKET) {
            browser.say("{'type': 'hello', 'ticket': '" + ticket.toText() + "'}");
            if (wish != SHOW) {
                browser.say(wish == LEAVE ? "{'type': 'leave'}" : "{'type': 'tune', " + tune + "}");
            }
        } else if (way == Way.PASS) {
            browser.post("/v1/pass", "", "Authorization", bearer);
            browser.post(
                    "/v1/cmcd?CMCD=ot%3Dv",
                    "", "Tiercast-Pass", browser.takeHeard().get(0).get("pass").asText());
        } else if (wish > LEAVE) {
            browser.post("/v1/tune", "{" + tune + "}", "Authorization", bearer);
        } else {
            browser.post(wish == LEAVE ? "/v1/leave" : "/v1/assignment", "", "Authorization", bearer);
        }
        rig.run(3_000);
        List<JsonNode> heard = browser.takeHeard();
        assertThat(heard).as("%s", story).isNotEmpty().noneMatch(told -> way == Way.PASS && told.has("assignment"));
        if (way == Way.SOCKET) {
            keepOpen(ticket, browser);
        } else {
            browser.close();
        }
        return heard.stream().anyMatch(told -> !told.has("error"));
    }

    private void keepOpen(Ticket ticket, SimulatedBrowser socket) {
        sockets.add(socket);
        if (sockets.size() > MOST_SOCKETS) {
            sockets.remove(0).close();
        }
        listeners.add(new Listener(ticket, () -> socket.takeHeard().stream().anyMatch(told -> told.has("channel"))));
    }

    private void openWebPort() {
        web = new SimulatedWebPort(owner.program(AgentNode.class).entrances().get(0));
    }

    /** No ticket may expire in the middle of a call, when either answer would be right. */
    private void passImminentExpiries() {
        while (tickets.stream().anyMatch(each -> Math.abs(each.claims().getExpiresS() - nowS()) <= 5)) {
            passTime(4_000);
        }
    }

    /** If the ticket that governs ends meanwhile, another of the session's that was still valid may take its place. */
    private void passTime(long ms) {
        List<Ticket> heirs = shownInSession.stream().filter(this::isValid).toList();
        rig.run(ms);
        newestKey = MasterKeys.newest(rig.controllers.masters).getId();
        if (governing != null && !isValid(governing)) {
            long recordedUs = rig.controllers
                    .ledger
                    .ticket(rig.controllers.ledger.slotOf(1))
                    .getIssuedUs();
            governing = heirs.stream()
                    .filter(each -> issuedUs(each) == recordedUs)
                    .findAny()
                    .orElse(governing);
        }
    }

    private void checkLedger() {
        Ledger ledger = rig.controllers.ledger;
        assertThat(ledger.contains(1)).as("%s", story).isEqualTo(governing != null);
        if (governing != null) {
            int slot = ledger.slotOf(1);
            assertThat(ledger.ticket(slot).getIssuedUs()).as("%s", story).isEqualTo(issuedUs(governing));
            assertThat(ledger.ticket(slot).getPort())
                    .as("%s", story)
                    .isEqualTo(governing.claims().getPort());
            assertThat(ledger.priority(slot)).as("%s", story).isEqualTo(governing.priority());
        }
    }

    private boolean mayHear(Ticket ticket) {
        return isValid(ticket) || ticket.equals(governing);
    }

    private boolean isValid(Ticket ticket) {
        long expiresS = ticket.claims().getExpiresS();
        return ticket.claims().getKeyId() >= newestKey - 1 && (expiresS == 0 || nowS() < expiresS);
    }

    private static long issuedUs(Ticket ticket) {
        return ticket.claims().getIssuedUs();
    }

    private long nowS() {
        return rig.home.wallMs() / 1_000;
    }
}
