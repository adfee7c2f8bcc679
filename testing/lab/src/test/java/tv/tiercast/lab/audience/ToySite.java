package tv.tiercast.lab.audience;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.InvalidProtocolBufferException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tv.tiercast.protocol.config.TicketKey;
import tv.tiercast.protocol.datagram.DatagramKey;
import tv.tiercast.protocol.datagram.Datagrams;
import tv.tiercast.protocol.forwarder.Delivery;
import tv.tiercast.protocol.forwarder.ForwarderCall;
import tv.tiercast.protocol.forwarder.ForwarderEvent;
import tv.tiercast.protocol.forwarder.FromForwarder;
import tv.tiercast.protocol.forwarder.Holding;
import tv.tiercast.protocol.forwarder.ToForwarder;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ticket.SiteKey;
import tv.tiercast.protocol.viewer.Answer;
import tv.tiercast.protocol.viewer.Assignment;
import tv.tiercast.protocol.viewer.FromViewer;
import tv.tiercast.protocol.viewer.Report;
import tv.tiercast.protocol.viewer.Request;
import tv.tiercast.protocol.viewer.TicketClaims;
import tv.tiercast.protocol.viewer.ToViewer;
import tv.tiercast.protocol.viewer.Welcome;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.DatagramPort;
import tv.tiercast.runtime.Link;
import tv.tiercast.runtime.LinkHandler;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.Platform;

/** Site 0's agent and forwarder in one, with delays that are known, so that the lab's figures can be checked. */
final class ToySite implements LinkHandler {
    static final Address AGENT = Address.loopback(7001);
    static final Address FORWARDER = Address.loopback(7002);
    static final long ANSWER_MS = 7;
    static final long REFIT_MS = 400;
    static final long WATCH_MS = 300;
    static final int HIGH_KBPS = 4_500;
    static final int LOW_KBPS = 400;

    final Map<Long, Member> members = new LinkedHashMap<>();
    final List<Heard> reports = new ArrayList<>();
    boolean answering = true;

    private final Loop loop;
    private final SiteKey key;
    private final DatagramPort port;
    private final byte[] buffer = new byte[Datagrams.MAX_BYTES];
    private final long bornMs;
    private Link watcher;
    private long version;
    private int kbps = HIGH_KBPS;

    record Heard(long viewer, long atMs, Report report) {}

    static final class Member {
        long id;
        DatagramKey key;
        Priority priority;
        InetSocketAddress address;
        int channel;
        final Set<Long> measuredMsInRequests = new HashSet<>();
    }

    ToySite(Platform platform, TicketKey master) {
        loop = platform.newLoop("toy");
        bornMs = loop.nowMs() - 10_000;
        key = SiteKey.derive(master, 0);
        port = platform.network().bind(AGENT, loop, this::onDatagram);
        platform.network().listen(FORWARDER, () -> loop, this);
        loop.every(100, MILLISECONDS, () -> tell(FromForwarder.newBuilder()));
    }

    List<Member> watching() {
        return members.values().stream().filter(member -> member.channel != 0).toList();
    }

    @Override
    public void onOpen(Link link) {}

    @Override
    public void onFrame(Link link, byte[] frame) {
        try {
            for (ForwarderCall call : ToForwarder.parseFrom(frame).getCallsList()) {
                if (call.hasSetCapacity()) {
                    int next = call.getSetCapacity().hasKbps() ? LOW_KBPS : HIGH_KBPS;
                    loop.schedule(REFIT_MS, MILLISECONDS, () -> refit(next));
                } else if (call.hasWatch()) {
                    loop.schedule(WATCH_MS, MILLISECONDS, () -> {
                        watcher = link;
                        assign(watching(), Reason.REQUESTED);
                    });
                }
            }
        } catch (InvalidProtocolBufferException e) {
            throw new AssertionError(e);
        }
    }

    @Override
    public void onClose(Link link) {
        watcher = null;
    }

    private void onDatagram(InetSocketAddress from, byte[] data, int length) {
        FromViewer message = Datagrams.readFromViewer(data, length);
        Member member = members.computeIfAbsent(Datagrams.viewer(data), id -> new Member());
        if (message.hasHello()) {
            member.id = Datagrams.viewer(data);
            member.key = DatagramKey.of(key.secretFor(message.getHello().getClaims()));
            member.priority = priorityOf(message);
            member.address = from;
            send(
                    member,
                    ToViewer.newBuilder()
                            .setWelcome(Welcome.newBuilder()
                                    .setNonce(message.getHello().getNonce())
                                    .setClockId(1)
                                    .setNowMs(loop.nowMs() - bornMs)));
        } else if (!Datagrams.verify(member.key, data, length)) {
            throw new AssertionError("a datagram with a wrong tag");
        } else if (message.hasReport()) {
            reports.add(new Heard(member.id, loop.nowMs() - bornMs, message.getReport()));
        } else if (message.hasRequest() && answering) {
            if (message.getRequest().hasReport()) {
                member.measuredMsInRequests.add(message.getRequest().getReport().getMeasuredMs());
            }
            loop.schedule(ANSWER_MS, MILLISECONDS, () -> admit(member, message.getRequest()));
        }
    }

    private void admit(Member member, Request request) {
        member.channel = request.getChannel();
        assign(List.of(member), Reason.REQUESTED);
        send(
                member,
                ToViewer.newBuilder()
                        .setAnswer(Answer.newBuilder()
                                .setMadeUnder(request.getMadeUnder())
                                .setId(request.getId())
                                .setOutcome(Answer.Outcome.ADMITTED)));
    }

    private void refit(int nextKbps) {
        if (nextKbps != kbps) {
            kbps = nextKbps;
            assign(watching(), kbps == LOW_KBPS ? Reason.BUDGET : Reason.RECOVERY);
        }
    }

    private void assign(List<Member> changed, Reason reason) {
        Delivery.Builder delivery = Delivery.newBuilder().setVersion(++version);
        for (Member member : changed) {
            delivery.addHoldings(Holding.newBuilder()
                    .setViewer(member.id)
                    .setNumber(version)
                    .setChannel(member.channel)
                    .setKbps(kbps)
                    .setPriority(member.priority)
                    .setReason(reason));
            send(
                    member,
                    ToViewer.newBuilder()
                            .setAssignment(Assignment.newBuilder()
                                    .setNumber(version)
                                    .setChannel(member.channel)
                                    .setKbps(kbps)
                                    .setReason(reason)));
        }
        tell(FromForwarder.newBuilder().addEvents(ForwarderEvent.newBuilder().setDelivery(delivery)));
    }

    private void send(Member member, ToViewer.Builder message) {
        port.send(member.address, buffer, Datagrams.write(buffer, 0, member.id, message.build(), member.key));
    }

    private void tell(FromForwarder.Builder frame) {
        if (watcher != null) {
            watcher.send(frame.build().toByteArray());
        }
    }

    private static Priority priorityOf(FromViewer message) {
        try {
            return TicketClaims.parseFrom(message.getHello().getClaims()).getPriority();
        } catch (InvalidProtocolBufferException e) {
            throw new AssertionError(e);
        }
    }
}
