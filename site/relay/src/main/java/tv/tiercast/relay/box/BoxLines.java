package tv.tiercast.relay.box;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Table;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.client.ViewerPort;
import tv.tiercast.protocol.BoxAddress;
import tv.tiercast.protocol.GroupAddress;
import tv.tiercast.protocol.PackedPorts;
import tv.tiercast.protocol.relay.BoxList;
import tv.tiercast.protocol.relay.BoxRow;
import tv.tiercast.protocol.relay.RelayNotes;
import tv.tiercast.protocol.relay.RtpNote;
import tv.tiercast.protocol.relay.StreamNote;
import tv.tiercast.protocol.ticket.Ticket;
import tv.tiercast.relay.play.ProxyViewer;
import tv.tiercast.relay.play.Showings;
import tv.tiercast.relay.play.StallGuard;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.RecentLines;

/** A site's lines with boxes, for as long as one relay serves them. Only the relay's loop may use it. */
public final class BoxLines {
    private static final Logger LOG = LoggerFactory.getLogger(BoxLines.class);

    private final Loop loop;
    private final ViewerPort agent;
    private final StallGuard stalls;
    private final LinePorts ports;
    private final Showings showings;
    private final Supplier<Map<Integer, BoxAddress>> addresses;
    private final RecentLines logged = new RecentLines();
    private final Map<String, BoxLine> lines = new LinkedHashMap<>();

    /** By the bridge's port. */
    private final Map<String, LineOutlet> outlets = new LinkedHashMap<>();

    /** The lines behind access nodes, by the bridge's port and a box's address. */
    private final Table<String, Integer, BoxLine> homes = HashBasedTable.create();

    private final Map<Long, BoxLine> lineOfViewer = new HashMap<>();

    /** Also those whose rows are gone, until they have left. */
    private final Map<Long, ProxyViewer> screens = new LinkedHashMap<>();

    public BoxLines(
            Loop loop,
            ViewerPort agent,
            StallGuard stalls,
            LinePorts ports,
            Showings showings,
            Supplier<Map<Integer, BoxAddress>> addresses) {
        this.loop = loop;
        this.agent = agent;
        this.stalls = stalls;
        this.ports = ports;
        this.showings = showings;
        this.addresses = addresses;
    }

    public void setRows(BoxList list) {
        ListMultimap<String, ProxyViewer> byPort = LinkedListMultimap.create();
        Map<String, Integer> rates = new HashMap<>();
        SetMultimap<String, Integer> hosts = HashMultimap.create();
        for (BoxRow row : list.getRowsList()) {
            Ticket ticket = Ticket.parse(row.getTicket());
            byPort.put(ticket.claims().getPort(), screenFor(ticket, row.getDevice()));
            rates.merge(ticket.claims().getPort(), row.getLineKbps(), Math::max);
            if (row.getAddress() != 0) {
                hosts.put(ticket.claims().getPort(), row.getAddress());
            }
        }
        Map<String, BoxLine> gone = Maps.filterKeys(lines, port -> !rates.containsKey(port));
        gone.values().forEach(BoxLine::endAll);
        gone.clear();
        lineOfViewer.clear();
        homes.clear();
        Map<String, LineOutlet> earlier = Map.copyOf(outlets);
        outlets.clear();
        for (String port : byPort.keySet()) {
            BoxLine line = lines.computeIfAbsent(
                    port,
                    added -> new BoxLine(
                            port,
                            hosts.containsKey(port) ? nodeOf(port, earlier) : null,
                            ports,
                            showings,
                            logged,
                            stalls::awakeMs));
            line.setScreens(List.copyOf(byPort.get(port)), rates.getOrDefault(port, 0));
            byPort.get(port).forEach(screen -> lineOfViewer.put(screen.number(), line));
            outlets.put(line.outlet.port(), line.outlet);
            hosts.get(port).forEach(host -> homes.put(line.outlet.port(), host, line));
        }
        ports.setAccessNodes(Map.copyOf(Maps.transformValues(homes.rowMap(), Map::size)));
    }

    private AccessNode nodeOf(String home, Map<String, LineOutlet> earlier) {
        String port = PackedPorts.interfaceOf(home);
        return outlets.getOrDefault(port, earlier.get(port)) instanceof AccessNode known
                ? known
                : new AccessNode(port, ports, showings, loop::nowMs);
    }

    /** Goes on with the last relay's streams. What has changed since its notes, the first queries find. */
    public void resume(RelayNotes notes) {
        for (RtpNote note : notes.getRtpList()) {
            LineOutlet outlet = outlets.get(note.getPort());
            if (outlet != null) {
                outlet.numbers().resume(note);
            }
        }
        for (StreamNote note : notes.getStreamsList()) {
            BoxLine line = lineOfViewer.get(note.getViewer());
            BoxAddress address = addresses.get().get(note.getGroup());
            if (line != null && address != null) {
                ProxyViewer screen = requireNonNull(screens.get(note.getViewer()));
                line.resume(note, address, screen, loop.nowMs());
            } else if (line != null && note.getIgmpVersion() == 1) {
                line.awaitSlowBox(requireNonNull(screens.get(note.getViewer())));
            }
        }
    }

    /** What is worth a place on the forwarder's disk: which rows have boxes that answer queries late. */
    public static List<StreamNote> lastingPartOf(RelayNotes notes) {
        return notes.getStreamsList().stream()
                .filter(note -> note.getIgmpVersion() == 1)
                .map(StreamNote::getViewer)
                .sorted()
                .map(BoxLine::noteOfSlowBox)
                .toList();
    }

    public RelayNotes notes() {
        RelayNotes.Builder notes = RelayNotes.newBuilder();
        outlets.forEach((port, outlet) -> outlet.numbers().writeNotes(port, notes));
        lines.values().forEach(line -> line.writeNotes(notes));
        return notes.build();
    }

    public boolean hasViewer(long viewer) {
        return screens.containsKey(viewer);
    }

    public void onReport(String port, List<IgmpRecord> records) {
        boolean hasHomes = homes.containsRow(port);
        for (IgmpRecord record : records) {
            BoxLine line = hasHomes ? homes.get(port, record.host()) : lines.get(port);
            BoxAddress address = addresses.get().get(record.group());
            if (address == null) {
                continue;
            }
            if (line != null && record.joins()) {
                line.onJoin(record, address, loop.nowMs());
            } else if (line != null) {
                line.onLeave(record.host(), record.group(), loop.nowMs());
            } else if (record.joins() && logged.admit("unlisted " + port, loop.nowMs())) {
                LOG.info(
                        "{} was refused channel {}: the ports table gives it no {}",
                        hasHomes ? GroupAddress.formatSource(record.host()) + " behind " + port : port,
                        address.channel(),
                        hasHomes ? "home by that igmp_address" : "igmp_device");
            }
        }
    }

    /** Call it ten times a second. */
    public void tend() {
        long nowMs = loop.nowMs();
        lines.values().forEach(line -> line.tend(addresses.get(), nowMs));
        outlets.values().forEach(outlet -> outlet.tend(nowMs));
        screens.values().forEach(ProxyViewer::tend);
        screens.values().removeIf(screen -> screen.isIdle() && !lineOfViewer.containsKey(screen.number()));
    }

    /** Stops sending, and leaves the sessions to the next relay. */
    public void close() {
        lines.values().forEach(BoxLine::endAll);
        screens.values().forEach(ProxyViewer::close);
    }

    private ProxyViewer screenFor(Ticket ticket, String device) {
        ProxyViewer screen = screens.get(ticket.viewer());
        if (screen == null) {
            screen = new ProxyViewer(agent, stalls, loop, ticket, device);
            screens.put(ticket.viewer(), screen);
            screen.recall();
            screen.inheritTerms(0); // unless a note follows
        }
        screen.renew(ticket, device);
        return screen;
    }
}
