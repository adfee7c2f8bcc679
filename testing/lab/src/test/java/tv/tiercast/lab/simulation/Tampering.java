package tv.tiercast.lab.simulation;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import tv.tiercast.lab.population.Population;
import tv.tiercast.lab.population.ViewerProfile;
import tv.tiercast.lab.scenario.Scenario;
import tv.tiercast.protocol.datagram.DatagramKey;
import tv.tiercast.protocol.datagram.Datagrams;
import tv.tiercast.protocol.forwarder.Install;
import tv.tiercast.protocol.forwarder.ToForwarder;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ticket.SiteKey;
import tv.tiercast.protocol.ticket.Ticket;
import tv.tiercast.protocol.viewer.FromViewer;
import tv.tiercast.protocol.viewer.ToViewer;
import tv.tiercast.runtime.SealedChannel;
import tv.tiercast.simulator.SimNetwork;

/** Gives a simulated node a bug by rewriting what it sends. */
record Tampering(Simulation simulation, Population population, List<SimNetwork.Tap> taps) {
    Tampering(Simulation simulation, String scenario) {
        this(simulation, new Population(Scenario.parse(scenario)), new ArrayList<>());
        simulation.world().network().tapFrames((from, to, bytes) -> {
            byte[] passed = bytes;
            for (SimNetwork.Tap tap : taps) {
                passed = tap.pass(from, to, passed);
            }
            return passed;
        });
    }

    <B extends Message.Builder> void frames(String sender, String receiver, Supplier<B> type, Consumer<B> edit) {
        taps.add((from, to, bytes) -> {
            if (!from.name().startsWith(sender) || !to.name().startsWith(receiver)) {
                return bytes;
            }
            B frame = type.get();
            try {
                frame.mergeFrom(bytes);
            } catch (InvalidProtocolBufferException e) {
                throw new AssertionError(e);
            }
            edit.accept(frame);
            return frame.build().toByteArray();
        });
    }

    void installs(Consumer<Install.Builder> edit) {
        frames(
                "agent",
                "forwarder",
                ToForwarder::newBuilder,
                frame -> frame.getCallsBuilderList().stream()
                        .filter(call -> call.hasInstall())
                        .forEach(call -> edit.accept(call.getInstallBuilder())));
    }

    /** Agents take critical viewers for basic ones, and so on. */
    void turnPrioritiesRound() {
        datagrams(priority -> Priority.forNumber(5 - priority.getNumber()), toAgent -> {}, toViewer -> {});
    }

    void datagrams(Consumer<FromViewer.Builder> toAgent, Consumer<ToViewer.Builder> toViewer) {
        datagrams(UnaryOperator.identity(), toAgent, toViewer);
    }

    private Ticket ticket(int site, long viewer, Priority priority) {
        return SiteKey.derive(simulation.masterKey(), site).issue(viewer, priority, ViewerProfile.FIRST_TICKET, "");
    }

    /** @param shown gives the priority of the ticket that the agent sees in place of the viewer's own */
    private void datagrams(
            UnaryOperator<Priority> shown, Consumer<FromViewer.Builder> toAgent, Consumer<ToViewer.Builder> toViewer) {
        simulation.world().network().tapDatagrams((from, to, bytes) -> {
            if (SealedChannel.isOne(bytes, bytes.length)) {
                return bytes;
            }
            int site = Datagrams.site(bytes);
            long viewer = Datagrams.viewer(bytes);
            ViewerProfile profile = population.viewer(site, ViewerProfile.indexOf(viewer));
            DatagramKey key = ticket(site, viewer, profile.priority()).key();
            Ticket agents = ticket(site, viewer, shown.apply(profile.priority()));
            boolean fromViewer = Datagrams.is(Datagrams.FROM_VIEWER, bytes, bytes.length);
            if (!Datagrams.verify(fromViewer ? key : agents.key(), bytes, bytes.length)) {
                return bytes;
            }
            byte[] out = new byte[Datagrams.MAX_BYTES];
            if (fromViewer) {
                FromViewer.Builder body = Datagrams.readFromViewer(bytes, bytes.length).toBuilder();
                if (body.hasHello()) {
                    body.getHelloBuilder().setClaims(agents.claimBytes());
                }
                if (body.hasCheckIn()) {
                    body.getCheckInBuilder().setClaims(agents.claimBytes());
                }
                toAgent.accept(body);
                return Arrays.copyOf(out, Datagrams.write(out, site, viewer, body.build(), agents.key()));
            }
            ToViewer.Builder body = Datagrams.readToViewer(bytes, bytes.length).toBuilder();
            toViewer.accept(body);
            return Arrays.copyOf(out, Datagrams.write(out, site, viewer, body.build(), key));
        });
    }
}
