package tv.tiercast.history.store;

import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import tv.tiercast.history.row.ParcelFile;

/**
 * Rows on their way from one controller's folder to another's. They bear their parcel's number in a last column, which keeps them apart from
 * other copies of the same minutes. They count only once their coverage has come too, so an interrupted parcel does no harm.
 */
public final class Parcels {
    /** The link that carries a piece also carries the controllers' signs of life. */
    private static final int PIECE_BYTES = 128 << 10;

    /** Fetches a part of a file. */
    public interface Pieces {
        ByteString from(long offset) throws IOException;
    }

    private final HistoryFolder folder;

    public Parcels(HistoryFolder folder) {
        this.folder = folder;
    }

    /** Writes these rows as a file for another controller to fetch. */
    public ParcelFile pack(SqlEngine engine, HistoryTable table, String rows, long parcel, boolean namesViewers)
            throws IOException, SQLException {
        String replaced = parcel + "::BIGINT AS parcel";
        String kept = "true";
        if (!namesViewers && table == HistoryTable.VIEWER_EVENTS) {
            replaced += ", NULL::BIGINT AS viewer";
            kept = "kind != 'stayed'";
        } else if (!namesViewers && table == HistoryTable.COVERAGE) {
            replaced += ", false AS names_viewers";
        }
        Path file = folder.scratch();
        engine.write("(SELECT * REPLACE (" + replaced + ") FROM " + rows + " WHERE " + kept + ")", table, file);
        return engine
                .select(
                        ParcelFile.getDefaultInstance(),
                        "SELECT min(" + table.happenedMs() + ") AS from_ms FROM " + SqlEngine.rowsOf(List.of(file)))
                .get(0)
                .toBuilder()
                .setName(Long.parseLong(String.valueOf(file.getFileName())))
                .setBytes(Files.size(file))
                .setChecksum(HistoryFile.checksumOf(file))
                .build();
    }

    /** A part of a packed file, which goes with its last. */
    public ByteString piece(long name, long offset) throws IOException {
        Path file = folder.scratchNamed(name);
        byte[] piece = MoreFiles.asByteSource(file).slice(offset, PIECE_BYTES).read();
        if (offset + piece.length >= Files.size(file)) {
            Files.delete(file);
        }
        return ByteString.copyFrom(piece);
    }

    /** Adds a file that another controller has packed, whose rows were learnt of by {@code lastMs}. */
    public void unpack(HistoryTable table, ParcelFile packed, long lastMs, Pieces pieces) throws IOException {
        Path file = folder.scratch();
        try {
            try (OutputStream out = Files.newOutputStream(file)) {
                for (long offset = 0; offset < packed.getBytes(); offset += PIECE_BYTES) {
                    pieces.from(offset).writeTo(out);
                }
            }
            if (!HistoryFile.checksumOf(file).equals(packed.getChecksum())) {
                throw new IOException("a file was damaged on its way");
            } else if (packed.hasFromMs()) {
                folder.add(file, table, true, packed.getFromMs(), lastMs);
            }
        } finally {
            Files.deleteIfExists(file);
        }
    }
}
