package tv.tiercast.cli.viewer;

import static java.util.Objects.requireNonNullElse;

import com.google.common.util.concurrent.Futures;
import java.io.IOException;
import java.io.PrintWriter;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tv.tiercast.api.client.OperatorClient;
import tv.tiercast.api.model.ConfigRequest;
import tv.tiercast.api.model.IssuedTicket;
import tv.tiercast.api.model.TicketRequest;
import tv.tiercast.api.wire.Endpoints;
import tv.tiercast.cli.operate.ClusterOption;
import tv.tiercast.client.Measurement;
import tv.tiercast.client.Viewer;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.protocol.Reasons;
import tv.tiercast.protocol.config.ChannelConfig;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ticket.Ticket;
import tv.tiercast.protocol.viewer.Answer;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.OperationFailedException;
import tv.tiercast.runtime.real.RealPlatform;

@Command(
        name = "watch",
        header = "Joins as one real viewer, prints each move with its reason, and can play the video.",
        description = "With no flags it asks the cluster for a ticket, as the operator. With --ticket and --agent it"
                + " talks to the site's agent alone, as a player does. Ctrl-C leaves.")
public final class WatchCommand implements Callable<Integer> {
    private static final long ANSWER_WITHIN_S = 10;
    private static final long LEAVE_WITHIN_S = 2;
    private static final int MADE_UP_KBPS = 100_000;
    /** Below the ids of the lab's site 1, and above those of its site 0. */
    private static final long FIRST_OWN_ID = 900_000_000;

    private static final int OWN_IDS = 100_000_000;

    @Spec
    private CommandSpec spec;

    @Mixin
    private ClusterOption cluster;

    @Mixin
    private VideoOptions videoOptions;

    @Option(names = "--site", paramLabel = "ID", description = "The site's number or name.")
    private String site = "0";

    @Option(
            names = "--channel",
            paramLabel = "CHANNEL",
            description = "A number or name. Default: the catalog's last, where few others hold a group open; with"
                    + " --ticket, channel 1.")
    private @Nullable String channel;

    @Option(names = "--device", paramLabel = "NAME", description = "Such as phone, tablet or tv.")
    private String device = "tv";

    @Option(names = "--priority", paramLabel = "P", description = "critical, premium, standard or basic.")
    private Priority priority = Priority.STANDARD;

    @Option(names = "--viewer", paramLabel = "ID", description = "The viewer's number. Default: a random one.")
    private @Nullable Long viewerId;

    @Option(
            names = "--bandwidth-kbps",
            paramLabel = "N",
            description = "What it reports that its link can carry. Default: 100000, or with video nothing.")
    private @Nullable Integer bandwidthKbps;

    @Option(names = "--loss-percent", paramLabel = "P", description = "The loss that it reports.")
    private double lossPercent;

    @Option(names = "--ticket", paramLabel = "TICKET", description = "From 'tiercast ticket'; it names the site.")
    private @Nullable String ticketText;

    @Option(names = "--agent", paramLabel = "HOST:PORT", description = "The site's agent. Default: ask the cluster.")
    private @Nullable Address agent;

    @Option(names = "--standby", paramLabel = "HOST:PORT", description = "Its standby, in case it has already failed.")
    private @Nullable Address standby;

    @Option(names = "--for", paramLabel = "SECONDS", description = "Leave after this long. Default: at Ctrl-C.")
    private @Nullable Double forS;

    @Option(names = "--json", description = "Print one JSON value, on leaving, and nothing else.")
    private boolean json;

    /** @param channels empty if the cluster was not asked */
    private record Seat(
            Ticket ticket, Address agent, @Nullable Address standby, List<ChannelConfig> channels) {}

    @Override
    public Integer call() throws IOException {
        if ((bandwidthKbps != null && bandwidthKbps < 0)
                || !(lossPercent >= 0 && lossPercent <= 100)
                || (forS != null && !(forS >= 0))) {
            throw new BadInputException(
                    "--bandwidth-kbps and --for cannot be negative, and --loss-percent is 0 to 100");
        }
        if (videoOptions.isWanted() && lossPercent > 0) {
            throw new BadInputException("--loss-percent is for a viewer without video; with video, loss is measured");
        }
        videoOptions.check(json);
        Seat seat = findSeat();
        int number = channelNumber(seat.channels());
        int lineKbps = requireNonNullElse(bandwidthKbps, videoOptions.isWanted() ? Measurement.UNKNOWN : MADE_UP_KBPS);
        Measurement link = new Measurement(lineKbps, Measurement.UNKNOWN, (int) (lossPercent * 10_000), 0);
        PrintWriter out = videoOptions.takesStandardOutput()
                ? spec.commandLine().getErr()
                : spec.commandLine().getOut();
        WatchLog log = new WatchLog(out, json, seat.ticket(), seat.channels(), link);
        WatchedVideo video =
                videoOptions.isWanted() ? new WatchedVideo(videoOptions, seat.agent(), lineKbps, log) : null;
        try (RealPlatform platform = RealPlatform.withoutLinks()) {
            Viewer viewer = new Viewer(
                    platform, seat.agent(), seat.standby(), seat.ticket(), device, video == null ? log : video);
            log.begin(device, seat.agent());
            CompletableFuture<Answer> joined = viewer.tune(number);
            // Once, since Ctrl-C ends the player too.
            FutureTask<Viewer> leaving = new FutureTask<>(
                    () -> {
                        if (!joined.isDone()) {
                            callOff(platform, seat);
                        } else if (!joined.isCompletedExceptionally() && isAdmission(joined.join())) {
                            leave(viewer, video, log);
                        }
                    },
                    viewer);
            Runnable leaveOnce = () -> {
                leaving.run();
                Futures.getUnchecked(leaving);
            };
            Runtime.getRuntime().addShutdownHook(new Thread(leaveOnce));
            Answer answer = within(joined.copy(), ANSWER_WITHIN_S);
            if (answer == null) {
                leaveOnce.run();
            }
            requireAdmission(answer, seat.agent(), log);
            CompletableFuture<OperationFailedException> end = video == null
                    ? platform.failure().copy()
                    : platform.failure().applyToEither(video.ended(), failure -> failure);
            OperationFailedException failed = forS == null ? end.join() : within(end, forS);
            leaveOnce.run();
            if (failed != null) {
                throw failed;
            }
        }
        return 0;
    }

    private Seat findSeat() {
        if (ticketText != null) {
            if (agent == null) {
                throw new BadInputException("--ticket needs --agent, the address that 'tiercast ticket' printed");
            }
            return new Seat(Ticket.parse(ticketText), agent, standby, List.of());
        }
        if (!Priorities.isValid(priority)) {
            throw new BadInputException("a priority is critical, premium, standard or basic");
        }
        try (OperatorClient client = cluster.client()) {
            IssuedTicket issued = client.call(
                    Endpoints.TICKET,
                    TicketRequest.newBuilder()
                            .setViewer(viewerId == null ? FIRST_OWN_ID + new SecureRandom().nextInt(OWN_IDS) : viewerId)
                            .setSite(site)
                            .setPriority(priority)
                            .build());
            if (agent == null && issued.getAgent().isEmpty()) {
                throw new OperationFailedException("no agent has claimed site " + site + " yet");
            }
            return new Seat(
                    Ticket.parse(issued.getTicket()),
                    agent == null ? Address.parse(issued.getAgent()) : agent,
                    standby != null || issued.getStandby().isEmpty() ? standby : Address.parse(issued.getStandby()),
                    client.call(Endpoints.CONFIG, ConfigRequest.getDefaultInstance())
                            .getChannelsList());
        }
    }

    private int channelNumber(List<ChannelConfig> channels) {
        if (channel == null) {
            return channels.stream().mapToInt(ChannelConfig::getNumber).max().orElse(1);
        }
        if (channel.matches("\\d{1,9}")) {
            return Integer.parseInt(channel);
        }
        return channels.stream()
                .filter(each -> each.getName().equalsIgnoreCase(channel))
                .findFirst()
                .orElseThrow(() -> new BadInputException(
                        channels.isEmpty()
                                ? "with --ticket, give the channel's number"
                                : "the catalog has no channel named '" + channel + "'"))
                .getNumber();
    }

    private static void requireAdmission(@Nullable Answer answer, Address agent, WatchLog log) {
        if (answer == null) {
            throw new OperationFailedException(
                    "the agent at " + agent + " did not settle the join in " + ANSWER_WITHIN_S + " s" + log.hint());
        }
        if (answer.getOutcome() != Answer.Outcome.ADMITTED) {
            String figures = answer.getNeededKbps() == 0
                    ? ""
                    : " (it needs " + answer.getNeededKbps() + " kbit/s, and " + answer.getFreeKbps() + " are free)";
            throw new OperationFailedException(
                    "the join was refused: " + Reasons.describe(answer.getReason()) + figures);
        }
    }

    /**
     * An unsettled join may yet be admitted, and would hold its room for 260 s. Its own viewer would keep a leave waiting
     * behind it, so another one hands that to the agent.
     */
    private void callOff(RealPlatform platform, Seat seat) {
        within(
                new Viewer(platform, seat.agent(), seat.standby(), seat.ticket(), device, place -> {}).leave(),
                LEAVE_WITHIN_S);
    }

    private static boolean isAdmission(@Nullable Answer answer) {
        return answer != null && answer.getOutcome() == Answer.Outcome.ADMITTED;
    }

    private static void leave(Viewer viewer, @Nullable WatchedVideo video, WatchLog log) {
        boolean left = isAdmission(within(viewer.leave(), LEAVE_WITHIN_S));
        if (video != null) {
            video.finish();
        }
        log.end(left);
    }

    private static <T> @Nullable T within(CompletableFuture<T> future, double seconds) {
        return future.completeOnTimeout(null, (long) (seconds * 1_000), TimeUnit.MILLISECONDS)
                .join();
    }
}
