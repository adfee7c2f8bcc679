package tv.tiercast.protocol;

import com.google.common.base.Ascii;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ports.PortRow;
import tv.tiercast.protocol.ports.PortRows;
import tv.tiercast.protocol.ticket.PackageNames;
import tv.tiercast.protocol.ticket.Ticket;
import tv.tiercast.runtime.BadInputException;

/** A site's ports table in the few bytes a row in which it is stored and sent, and the limits of such a table. */
public final class PackedPorts {
    public static final int MAX_ROWS = 100_000;
    public static final int MAX_DEVICE_CHARS = 64;

    /** An agent may hand it back in one message. */
    public static final int MAX_BYTES = 1_536 << 10;

    private static final int MAX_UNPACKED_BYTES = 16 << 20;
    private static final int MAX_ROW_BYTES = 8 << 10;
    private static final int MAX_HOME_CHARS = 32;
    private static final Set<Priority> PRIORITIES =
            Set.of(Priority.CRITICAL, Priority.PREMIUM, Priority.STANDARD, Priority.BASIC);
    private static final Pattern PORT = Pattern.compile("[\\w./:-]{1,64}");

    private PackedPorts() {}

    /** Throws {@link BadInputException} if there is too much. */
    public static ByteString pack(Collection<PortRow> rows) {
        PortRows sorted = PortRows.newBuilder()
                .addAllRows(rows.stream()
                        .sorted(Comparator.comparingLong(PortRow::getViewer))
                        .toList())
                .build();
        ByteString.Output packed = ByteString.newOutput();
        try (OutputStream out = new DeflaterOutputStream(packed)) {
            sorted.writeTo(out);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        requireFit(packed.size() <= MAX_BYTES && sorted.getSerializedSize() <= MAX_UNPACKED_BYTES);
        return packed.toByteString();
    }

    /** No bytes are no rows. Throws {@link BadInputException} for what no good table would give, before it has taken much memory. */
    public static List<PortRow> unpack(ByteString packed) {
        List<PortRow> rows = new ArrayList<>();
        requireFit(packed.size() <= MAX_BYTES);
        try (InputStream inflated = new InflaterInputStream(packed.newInput())) {
            CodedInputStream in = CodedInputStream.newInstance(inflated);
            in.setSizeLimit(MAX_UNPACKED_BYTES + 1);
            long previous = 0;
            while (!packed.isEmpty() && in.readTag() != 0) {
                PortRow row = checked(in.readBytes(), previous);
                previous = row.getViewer();
                rows.add(row);
                requireFit(rows.size() <= MAX_ROWS && in.getTotalBytesRead() <= MAX_UNPACKED_BYTES);
            }
        } catch (IOException e) {
            throw new BadInputException("the packed table cannot be read: " + e.getMessage(), e);
        }
        return rows;
    }

    /** Returns the name, if a port of some kind of switch may have it. */
    public static String requirePort(String name) {
        if (!PORT.matcher(name).matches()) {
            throw new BadInputException("'" + Ascii.truncate(name, 80, "...")
                    + "' cannot name a port: use up to 64 letters, digits and _./:-");
        }
        return name;
    }

    /** The port of the bridge through which a home is reached, as {@code east0} for {@code east0/olt1/home17}. */
    public static String interfaceOf(String port) {
        int slash = port.indexOf('/');
        return slash < 0 ? port : port.substring(0, slash);
    }

    /** Returns the port, if a box with an address may have it. It goes into the box's ticket. */
    public static String requireHome(String port) {
        if (port.indexOf('/') <= 0 || port.endsWith("/") || port.length() > MAX_HOME_CHARS) {
            throw new BadInputException("a box with an igmp_address needs a port such as pon1/home17, of up to "
                    + MAX_HOME_CHARS + " characters, and not '" + port + "'");
        }
        return port;
    }

    /** Whether a table that keeps so many of the earlier one's viewers looks like a failed export. */
    public static boolean isDamaging(long kept, long before) {
        return 2 * kept < before;
    }

    private static PortRow checked(ByteString bytes, long previous) throws IOException {
        requireFit(bytes.size() <= MAX_ROW_BYTES);
        PortRow row = PortRow.parseFrom(bytes);
        requirePort(row.getPort());
        if (row.getViewer() <= previous || row.getViewer() > Ticket.MAX_VIEWER) {
            throw new BadInputException(
                    "viewer " + row.getViewer() + " is out of order, or above " + Ticket.MAX_VIEWER);
        }
        if (row.getIgmpDevice().length() > MAX_DEVICE_CHARS
                || row.getLineKbps() < 0
                || (row.getIgmpDevice().isEmpty()
                        ? row.getPriorityValue() != 0
                        : !PRIORITIES.contains(row.getPriority()))) {
            throw new BadInputException("viewer " + row.getViewer() + " has an impossible device, priority or rate");
        }
        if (row.getIgmpAddress() != 0) {
            requireHome(row.getPort());
        }
        row.getLinePackagesList().forEach(PackageNames::of);
        return row;
    }

    private static void requireFit(boolean fits) {
        if (!fits) {
            throw new BadInputException("a site's ports table may have " + MAX_ROWS + " viewers, and take "
                    + (MAX_UNPACKED_BYTES >> 20) + " MiB, or " + (MAX_BYTES >> 10) + " KiB once it is compressed");
        }
    }
}
