package tv.tiercast.agent.viewer;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tv.tiercast.agent.gate.Backlog;
import tv.tiercast.agent.gate.Gate;
import tv.tiercast.agent.gate.Installer;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.LedgerWarmUp;
import tv.tiercast.core.lineup.BuiltIn;
import tv.tiercast.protocol.datagram.DatagramKey;
import tv.tiercast.protocol.datagram.Datagrams;
import tv.tiercast.protocol.forwarder.ForwarderCall;
import tv.tiercast.protocol.forwarder.Table;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.site.Digest;
import tv.tiercast.protocol.viewer.CheckIn;
import tv.tiercast.protocol.viewer.Confirm;
import tv.tiercast.protocol.viewer.FromViewer;
import tv.tiercast.protocol.viewer.Redirect;
import tv.tiercast.protocol.viewer.Report;
import tv.tiercast.protocol.viewer.Standby;
import tv.tiercast.protocol.viewer.ToViewer;

/**
 * Takes over a scratch site in a storm, again and again. A standby runs none of that code until the moment at which it
 * matters most, and would then run it in the interpreter. This class plays the site's surroundings, and sends nothing.
 */
public final class TakeoverWarmUp implements Standing, Whereabouts, Endpoint, Installer.Forwarder {
    private static final Credential TICKET = new Credential(new DatagramKey(1, 2), Priority.BASIC, 1, 0);
    private static final Redirect TO_US =
            Redirect.newBuilder().setAddress("warm-up:1").setEpoch(2).build();
    private static final long NOW_MS = 1_000_000;

    private final byte[] datagram = new byte[Datagrams.MAX_BYTES];
    private final Backlog backlog = new Backlog(0);
    private final Gate gate = new Gate(backlog);
    private final Installer installer = new Installer(0, backlog, gate, this, this::onInstalled);
    private final Audience audience;
    private boolean owned;
    private int called;

    private TakeoverWarmUp(Ladders ladders) {
        audience = new Audience(
                0, new Keyring(0, () -> 0), new ViewerLane(ladders, (to, site, viewer, key) -> this), this);
    }

    /** Returns how many viewers the last takeover told of a move and called over. */
    public static int run(int takeovers) {
        Ladders ladders = new Ladders();
        ladders.set(BuiltIn.network(60));
        Ledger ledger = LedgerWarmUp.run(0);
        Table table = Table.newBuilder().setSnapshot(ledger.snapshot()).build();
        SiteRecord cut = LedgerWarmUp.next(ledger, true);
        int called = 0;
        for (int round = 0; round < takeovers; round++) {
            called = new TakeoverWarmUp(ladders).takeOver(table, cut);
        }
        return called;
    }

    private int takeOver(Table table, SiteRecord cut) {
        List<Long> viewers = table.getSnapshot().getViewerList();
        Reception reception = audience.reception();
        installer.onLink(true, 0);
        installer.onTable(table, 0, ByteString.EMPTY);
        viewers.forEach(viewer -> reception.onCheckIn(viewer, TICKET, 0, CheckIn.getDefaultInstance(), this, NOW_MS));

        owned = true;
        audience.onNewClock();
        audience.onGained("warm-up:2", NOW_MS);
        gate.receive(cut, 0);
        installer.advance(TO_US.getEpoch(), ByteString.EMPTY, Long.MAX_VALUE, false, NOW_MS);
        installer.onInstalled(cut.getVersion());
        audience.onCaughtUp(backlog.installed());
        viewers.forEach(viewer -> comeOver(viewer, cut.getVersion()));
        audience.tell(NOW_MS + 1_000);

        Digest.Builder digest = Digest.newBuilder();
        audience.listChanges(false, NOW_MS, digest);
        audience.listAll(digest);
        return called;
    }

    private void comeOver(long viewer, long heldNumber) {
        Reception reception = audience.reception();
        reception.onHello(viewer, TICKET, 1, this, NOW_MS);
        Session session = Objects.requireNonNull(reception.find(viewer));
        FromViewer.Builder message =
                FromViewer.newBuilder().setClockId(reception.clockId(session)).setHeldNumber(heldNumber);
        message.setConfirm(Confirm.newBuilder().setSentMs(NOW_MS));
        reception.onMessage(session, TICKET, overTheWire(viewer, message), this, NOW_MS);
        message.setReport(Report.newBuilder().setMeasuredMs(NOW_MS).setBandwidthKbps(9_000));
        reception.onMessage(session, TICKET, overTheWire(viewer, message), this, NOW_MS);
    }

    private FromViewer overTheWire(long viewer, FromViewer.Builder message) {
        int length = Datagrams.write(datagram, 0, viewer, message.build(), TICKET.key());
        return Objects.requireNonNull(Datagrams.readFromViewer(datagram, length));
    }

    private void onInstalled(List<SiteRecord> records, boolean whole) {
        audience.onInstalled(backlog.installed(), records, whole, NOW_MS);
    }

    @Override
    public void send(ToViewer message) {
        Datagrams.write(datagram, 0, 1, message, TICKET.key());
        called += message.hasRedirect() && message.hasAssignment() ? 1 : 0;
    }

    @Override
    public void send(ForwarderCall call) {
        byte[] unused = call.toByteArray();
    }

    @Override
    public long fingerprint() {
        return 1;
    }

    @Override
    public long timeUs(long siteMs) {
        return 0;
    }

    @Override
    public long deadlineUs(long siteMs) {
        return 0;
    }

    @Override
    public long clockId() {
        return ViewerClock.id(owned ? TO_US.getEpoch() : 0, 0);
    }

    @Override
    public Whereabouts whereabouts() {
        return this;
    }

    @Override
    public @Nullable Reason obstacle(long nowMs) {
        return null;
    }

    @Override
    public boolean caughtUp() {
        return owned;
    }

    @Override
    public boolean flowing() {
        return owned;
    }

    @Override
    public void wake() {}

    @Override
    public @Nullable Redirect toUs() {
        return owned ? TO_US : null;
    }

    @Override
    public @Nullable Redirect toOwner() {
        return null;
    }

    @Override
    public @Nullable Standby standby() {
        return null;
    }

    @Override
    public Standby.Builder self() {
        return Standby.newBuilder();
    }

    @Override
    public boolean standsIn(long nowMs) {
        return false;
    }

    @Override
    public long passedOverMs() {
        return 0;
    }

    @Override
    public boolean answersAt(String viewerAddress) {
        return false;
    }
}
