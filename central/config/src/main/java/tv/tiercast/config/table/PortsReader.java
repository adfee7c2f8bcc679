package tv.tiercast.config.table;

import static tv.tiercast.config.table.ExportCells.isGiven;

import com.google.common.collect.Iterables;
import com.google.common.net.InetAddresses;
import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import tv.tiercast.config.field.Written;
import tv.tiercast.protocol.Concerns;
import tv.tiercast.protocol.GroupAddress;
import tv.tiercast.protocol.PackedPorts;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ports.PortRow;
import tv.tiercast.protocol.ticket.PackageNames;
import tv.tiercast.protocol.ticket.Ticket;
import tv.tiercast.runtime.BadInputException;

/**
 * Reads a ports table, be it a forwarder's own file or an upload. An export also lists spare lines and subscribers who have none
 * yet, and may list a subscriber twice.
 */
public final class PortsReader {
    private static final String SITE = "site";
    private static final String VIEWER = "viewer";
    private static final String PORT = "port";
    private static final String IGMP_DEVICE = "igmp_device";
    private static final String IGMP_ADDRESS = "igmp_address";
    private static final String PACKAGES = "line_packages";
    private static final int MAX_ROWS = 6_000_000;

    private final Path file;
    private final String text;
    private final Consumer<String> notes;
    private final UnaryOperator<String> checkPort;

    // A fleet's millions of rows have few different cells, so each is checked and held once.
    private final Map<String, String> ports = new HashMap<>();
    private final Map<String, String> devices = new HashMap<>();
    private final Map<String, PortRow> packages = new HashMap<>();

    private PortsReader(Path file, String text, UnaryOperator<String> checkPort, Consumer<String> notes) {
        this.file = file;
        this.text = text;
        this.checkPort = checkPort;
        this.notes = notes;
    }

    /** A forwarder's file, whose rows serve all its sites. */
    public static List<PortRow> read(Path file, String text, UnaryOperator<String> checkPort, Consumer<String> notes) {
        return new PortsReader(file, text, checkPort, notes).rows(row -> true);
    }

    /** A forwarder's saved copy. Release 0.6.0 saved viewers that no ticket can name, which must not cost the others their ports. */
    public static List<PortRow> readSaved(Path file, String text, UnaryOperator<String> checkPort) {
        return new PortsReader(file, text, checkPort, note -> {})
                .rows(row -> row.identifier(VIEWER) <= Ticket.MAX_VIEWER);
    }

    private List<PortRow> rows(Predicate<Row> taken) {
        SiteRows all = new SiteRows();
        forEachLine(
                open(List.of(VIEWER, PORT), List.of()),
                row -> {
                    if (taken.test(row)) {
                        all.add(row, parse(row));
                    }
                },
                halfEmpty -> {});
        return List.copyOf(all.byViewer.values());
    }

    /**
     * An upload, as {@link PackedPorts} for each site that it names.
     *
     * @param sites the network's, with their names
     * @param only the number or name of the one site to take, which then needs no column; or empty
     */
    public static SortedMap<Integer, ByteString> pack(
            Path file, String text, Map<Integer, String> sites, String only, Consumer<String> notes) {
        Map<String, Integer> numbers = new HashMap<>();
        sites.keySet().forEach(number -> numbers.put(number.toString(), number));
        sites.forEach((number, name) -> numbers.put(name, number));
        Integer chosen = only.isEmpty() ? null : numbers.get(only);
        if (chosen == null && !only.isEmpty()) {
            throw new BadInputException("the network has no site " + Written.quoted(only));
        }
        SortedMap<Integer, ByteString> packed = new TreeMap<>();
        new PortsReader(file, text, PackedPorts::requirePort, notes)
                .bySite(numbers, chosen)
                .forEach((site, rows) -> {
                    try {
                        packed.put(site, PackedPorts.pack(rows.byViewer.values()));
                    } catch (BadInputException e) {
                        throw new BadInputException(file + ": site " + site + ": " + e.getMessage(), e);
                    }
                });
        return packed;
    }

    private Map<Integer, SiteRows> bySite(Map<String, Integer> numbers, @Nullable Integer chosen) {
        Map<Integer, SiteRows> bySite = new HashMap<>();
        Table table = chosen == null
                ? open(List.of(SITE, VIEWER, PORT), List.of())
                : open(List.of(VIEWER, PORT), List.of(SITE));
        if (chosen != null) {
            bySite.put(chosen, new SiteRows());
        }
        forEachLine(
                table,
                row -> {
                    if (row.line() > MAX_ROWS) {
                        throw row.error("an upload may have " + MAX_ROWS + " lines; send some of the sites in another");
                    }
                    int site = chosen == null || table.columns().contains(SITE) ? siteIn(row, numbers) : chosen;
                    if (chosen == null || site == chosen) {
                        SiteRows rows = bySite.computeIfAbsent(site, first -> new SiteRows());
                        rows.add(row, parse(row));
                        if (rows.byViewer.size() > PackedPorts.MAX_ROWS) {
                            throw row.error("site " + site + " has more than " + PackedPorts.MAX_ROWS + " viewers");
                        }
                    }
                },
                halfEmpty -> {
                    // The file names that site, so its viewers lose their ports even if no row is left.
                    Integer site = chosen == null && halfEmpty.has(SITE) ? numbers.get(halfEmpty.text(SITE)) : null;
                    if (site != null) {
                        bySite.computeIfAbsent(site, first -> new SiteRows());
                    }
                });
        if (chosen == null && bySite.values().stream().allMatch(rows -> rows.byViewer.isEmpty())) {
            throw new BadInputException(file + " gives no viewer a port; to empty a site's table, name that site");
        }
        return bySite;
    }

    /** A spreadsheet may have made 7.0 or 007 of a number. */
    private static int siteIn(Row row, Map<String, Integer> numbers) {
        String cell = row.text(SITE);
        Integer site = numbers.get(cell);
        if (site == null && cell.matches("[\\d.,\\h]+")) {
            site = numbers.get(Integer.toString(row.integer(SITE, 0, Integer.MAX_VALUE)));
        }
        if (site == null) {
            throw row.error("the network has no site " + row.quoted(SITE));
        }
        return site;
    }

    /** Without boxes, an export's other columns mean nothing, whatever they resemble. */
    private Table open(List<String> required, List<String> more) {
        List<String> optional = new ArrayList<>(more);
        optional.addAll(List.of(IGMP_DEVICE, PACKAGES));
        if (Table.parse(file, text, new Headings(required, optional), note -> {})
                .columns()
                .contains(IGMP_DEVICE)) {
            optional.addAll(List.of("priority", "line_mbps", IGMP_ADDRESS));
        }
        return Table.parse(file, text, new Headings(required, optional), notes);
    }

    private void forEachLine(Table table, Consumer<Row> whole, Consumer<Row> leftOut) {
        LongList halfEmpty = new LongArrayList();
        table.forEach(row -> {
            if (isGiven(row, VIEWER) && ExportCells.hasPort(row)) {
                whole.accept(row);
            } else {
                halfEmpty.add(row.line());
                leftOut.accept(row);
            }
        });
        if (!halfEmpty.isEmpty()) {
            notes.accept(file + ": left out the lines without a viewer or a port: " + Concerns.few(halfEmpty));
        }
    }

    private PortRow parse(Row row) {
        PortRow.Builder parsed = PortRow.newBuilder()
                .setViewer(row.identifier(VIEWER))
                .setPort(row.parse(PORT, name -> ports.computeIfAbsent(name, checkPort)));
        if (parsed.getViewer() > Ticket.MAX_VIEWER) {
            throw row.error("a viewer is a number from 1 to " + Ticket.MAX_VIEWER + ", not " + row.quoted(VIEWER));
        }
        if (isGiven(row, IGMP_DEVICE)) {
            parsed.setIgmpDevice(row.parse(IGMP_DEVICE, name -> devices.computeIfAbsent(name, PortsReader::device)))
                    .setPriority(row.has("priority") ? ViewerTable.priorityIn(row) : Priority.STANDARD)
                    .setLineKbps((int) Math.round(1_000 * row.number("line_mbps", 0, 0.1, 100_000)));
            if (isGiven(row, IGMP_ADDRESS)) {
                parsed.setIgmpAddress(row.parse(IGMP_ADDRESS, PortsReader::address));
                row.parse(PORT, PackedPorts::requireHome);
            } else if (parsed.getPort().contains("/")) {
                throw row.error("the box at " + parsed.getPort() + " shares the port "
                        + PackedPorts.interfaceOf(parsed.getPort()) + " with other homes, so it needs an igmp_address");
            }
        }
        if (isGiven(row, PACKAGES)) {
            PortRow named = row.parse(PACKAGES, cell -> packages.computeIfAbsent(cell, PortsReader::withPackages));
            parsed.mergeFrom(named);
        }
        return parsed.build();
    }

    private static PortRow withPackages(String cell) {
        return PortRow.newBuilder().addAllLinePackages(PackageNames.in(cell)).build();
    }

    private static int address(String written) {
        if (!InetAddresses.isInetAddress(written) || written.contains(":") || written.equals("0.0.0.0")) {
            throw new BadInputException("a box's address is one of IPv4, such as 10.0.3.17, and not 0.0.0.0");
        }
        return GroupAddress.parseSource(written);
    }

    private static String device(String written) {
        String device = written.toLowerCase(Locale.ROOT);
        if (device.length() > PackedPorts.MAX_DEVICE_CHARS) {
            throw new BadInputException("a device's name has at most " + PackedPorts.MAX_DEVICE_CHARS + " characters");
        }
        return device;
    }

    private static final class SiteRows {
        final Long2ObjectLinkedOpenHashMap<PortRow> byViewer = new Long2ObjectLinkedOpenHashMap<>();
        final Map<String, PortRow> firstBoxes = new HashMap<>();

        /** By each port of the bridge that has boxes with addresses, their homes by those. */
        final Map<String, Map<Integer, String>> homes = new HashMap<>();

        void add(Row row, PortRow next) {
            PortRow other = byViewer.put(next.getViewer(), next);
            if (other != null && !other.equals(next)) {
                throw row.error("viewer " + next.getViewer() + " is listed twice, " + difference(other, next));
            }
            PortRow box = next.getIgmpDevice().isEmpty() ? null : firstBoxes.putIfAbsent(next.getPort(), next);
            if (box != null && !haveSamePackages(box, next)) {
                throw row.error("the boxes at " + next.getPort()
                        + " differ in their packages, though any of them may take any of its rows");
            }
            if (!next.getIgmpDevice().isEmpty()) {
                checkHome(row, next);
            }
        }

        private void checkHome(Row row, PortRow box) {
            String node = PackedPorts.interfaceOf(box.getPort());
            if (box.getIgmpAddress() == 0 ? homes.containsKey(node) : firstBoxes.containsKey(node)) {
                throw row.error("the boxes behind " + node + " must all have a home and an igmp_address, or none");
            }
            String home = box.getIgmpAddress() == 0
                    ? null
                    : homes.computeIfAbsent(node, first -> new HashMap<>())
                            .putIfAbsent(box.getIgmpAddress(), box.getPort());
            if (home != null && !home.equals(box.getPort())) {
                throw row.error("the address " + row.text(IGMP_ADDRESS) + " is in two homes, " + home + " and "
                        + box.getPort());
            }
        }

        private static String difference(PortRow one, PortRow other) {
            if (!one.getPort().equals(other.getPort())) {
                return "at " + one.getPort() + " and at " + other.getPort();
            }
            return haveSamePackages(one, other) ? "with another device, priority or rate" : "with other packages";
        }

        private static boolean haveSamePackages(PortRow one, PortRow other) {
            return Iterables.elementsEqual(one.getLinePackagesList(), other.getLinePackagesList());
        }
    }
}
