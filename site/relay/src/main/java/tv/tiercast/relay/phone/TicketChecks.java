package tv.tiercast.relay.phone;

import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import tv.tiercast.client.Viewer;
import tv.tiercast.client.ViewerListener;
import tv.tiercast.client.ViewerPort;
import tv.tiercast.protocol.ticket.Ticket;
import tv.tiercast.protocol.viewer.Assignment;
import tv.tiercast.protocol.viewer.Identify;
import tv.tiercast.runtime.Loop;

/** A relay has no key, so it says Hello with each new ticket. The agent welcomes only a genuine one. */
final class TicketChecks {
    static final String UNRECOGNISED = "the ticket is not genuine, or its key has been retired";

    private static final long ANSWER_MS = 2_000;

    /** The agent's hint may be about another ticket that names the same viewer, so a welcome may still come. */
    private static final long AFTER_HINT_MS = 100;

    /** One that fails keeps its place for this long. */
    private static final long PENALTY_MS = 5_000;

    private static final int MOST_FROM_ONE_HOST = 32;

    /** That makes at most 400 bad Hellos a second. At 1,000 the agent would stop hearing the relay's other viewers. */
    private static final int MOST = 512;

    private final ViewerPort agent;
    private final Loop loop;
    private final Multiset<String> byHost = HashMultiset.create();
    /** The viewers of the rechecks under way. No flood of checks puts those off. */
    private final Set<Long> rechecked = new HashSet<>();

    TicketChecks(ViewerPort agent, Loop loop) {
        this.agent = agent;
        this.loop = loop;
    }

    /** Refuses the call, or tells the action whether the ticket has lapsed. */
    void check(PhoneCall call, Consumer<Boolean> ifGenuine) {
        if (hasRoomFor(call)) {
            new Check(call, ifGenuine, call::refuse).viewer.greet();
        } else {
            call.refuse(PhoneConnection.TOO_MANY_REQUESTS, "too many tickets are being checked, or have just failed");
        }
    }

    /** For a call that has been served under a ticket that was good: tells the action if it no longer is. */
    void recheck(PhoneCall call, Consumer<Ticket> ifEnded) {
        if (rechecked.add(call.ticket().viewer())) {
            Consumer<Boolean> then = ended -> {
                rechecked.remove(call.ticket().viewer());
                if (ended) {
                    ifEnded.accept(call.ticket());
                }
            };
            new Check(call, then, (status, why) -> then.accept(status == HTTP_FORBIDDEN)).viewer.greet();
        }
    }

    private boolean hasRoomFor(PhoneCall call) {
        return byHost.count(call.connection().host()) < MOST_FROM_ONE_HOST && byHost.size() < MOST;
    }

    private final class Check implements ViewerListener {
        final PhoneCall call;
        final Consumer<Boolean> ifGenuine;
        final BiConsumer<Integer, String> refuse;
        final Viewer viewer;
        boolean over;

        Check(PhoneCall call, Consumer<Boolean> ifGenuine, BiConsumer<Integer, String> refuse) {
            this.call = call;
            this.ifGenuine = ifGenuine;
            this.refuse = refuse;
            byHost.add(call.connection().host());
            viewer = new Viewer(agent, call.ticket(), call.device(), this);
            failAfter(
                    ANSWER_MS,
                    HTTP_UNAVAILABLE,
                    "the ticket cannot be checked: the site's agent does not answer, or lacks its key");
        }

        @Override
        public void onWelcome(boolean ticketLapsed) {
            if (finish(0)) {
                ifGenuine.accept(ticketLapsed);
            }
        }

        @Override
        public void onHint(Identify.Cause cause) {
            if (cause == Identify.Cause.BAD_TICKET) {
                failAfter(AFTER_HINT_MS, HTTP_FORBIDDEN, UNRECOGNISED);
            }
        }

        @Override
        public void onAssignment(Assignment assignment) {}

        private void failAfter(long delayMs, int status, String why) {
            loop.schedule(delayMs, MILLISECONDS, () -> {
                if (finish(PENALTY_MS)) {
                    refuse.accept(status, why);
                }
            });
        }

        private boolean finish(long keepsPlaceMs) {
            if (over) {
                return false;
            }
            over = true;
            viewer.close();
            loop.schedule(
                    keepsPlaceMs,
                    MILLISECONDS,
                    () -> byHost.remove(call.connection().host()));
            return true;
        }
    }
}
