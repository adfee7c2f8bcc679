package tv.tiercast.protocol.ticket;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tv.tiercast.protocol.config.TicketKey;
import tv.tiercast.protocol.site.SiteKeys;
import tv.tiercast.protocol.site.ViewerOverrides;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.OperationFailedException;
import tv.tiercast.runtime.keys.SecretFiles;

/**
 * The operator's master keys and their file: a version line, then one {@code ID HEX} line for each key. New tickets are
 * made from the key with the highest id.
 */
public final class MasterKeys {
    /** The file's usual name. */
    public static final String FILE_NAME = "ticket-keys.txt";

    private static final String HEADER = "tiercast-ticket-keys 1";
    private static final int SECRET_BYTES = 32;
    private static final Pattern LINE = Pattern.compile("([1-9]\\d{0,8})\\s+(\\p{XDigit}{64})");

    private MasterKeys() {}

    /** Makes a key. The source must be unpredictable, such as {@code new SecureRandom()::nextLong}. */
    public static TicketKey generate(int id, LongSupplier random) {
        ByteBuffer secret = ByteBuffer.allocate(SECRET_BYTES);
        while (secret.hasRemaining()) {
            secret.putLong(random.getAsLong());
        }
        return TicketKey.newBuilder()
                .setId(id)
                .setSecret(ByteString.copyFrom(secret.array()))
                .build();
    }

    public static TicketKey newest(List<TicketKey> masters) {
        return masters.stream().max(Comparator.comparingInt(TicketKey::getId)).orElseThrow();
    }

    /** What a controller sends to the agent of {@code site}. */
    public static SiteKeys forSite(List<TicketKey> masters, long version, int site) {
        SiteKeys.Builder keys =
                SiteKeys.newBuilder().setVersion(version).setOverrides(ViewerOverrides.getDefaultInstance());
        masters.forEach(master -> keys.addKeys(SiteKey.derive(master, site).toMessage()));
        return keys.build();
    }

    /** Returns at least one key. */
    public static List<TicketKey> read(Path file) {
        List<String> lines;
        try {
            lines = Files.readAllLines(file);
        } catch (IOException e) {
            throw new BadInputException("cannot read ticket keys from " + file + ": " + e, e);
        }
        if (lines.isEmpty() || !lines.get(0).strip().equals(HEADER)) {
            throw BadInputException.at(file, 1, "expected '" + HEADER + "': not a key file, or an unknown version");
        }
        List<TicketKey> keys = new ArrayList<>();
        for (int i = 1; i < lines.size(); i++) {
            if (lines.get(i).isBlank()) {
                continue;
            }
            Matcher line = LINE.matcher(lines.get(i).strip());
            if (!line.matches()) {
                throw BadInputException.at(file, i + 1, "expected a key id and 64 hex digits");
            }
            int id = Integer.parseInt(line.group(1));
            if (keys.stream().anyMatch(key -> key.getId() == id)) {
                throw BadInputException.at(file, i + 1, "key " + id + " is listed twice");
            }
            keys.add(TicketKey.newBuilder()
                    .setId(id)
                    .setSecret(ByteString.fromHex(line.group(2)))
                    .build());
        }
        if (keys.isEmpty()) {
            throw BadInputException.at(file, lines.size(), "the file holds no key");
        }
        return List.copyOf(keys);
    }

    /** Replaces the file in one step. Only its owner can read it. */
    public static void write(Path file, List<TicketKey> masters) {
        List<String> lines = new ArrayList<>(List.of(HEADER));
        masters.forEach(key -> lines.add(
                key.getId() + " " + HexFormat.of().formatHex(key.getSecret().toByteArray())));
        try {
            SecretFiles.write(file, String.join("\n", lines) + "\n");
        } catch (UncheckedIOException e) {
            throw new OperationFailedException("cannot write ticket keys to " + file + ": " + e.getCause(), e);
        }
    }
}
