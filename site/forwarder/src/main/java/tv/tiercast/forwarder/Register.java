package tv.tiercast.forwarder;

import it.unimi.dsi.fastutil.ints.Int2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import tv.tiercast.protocol.forwarder.LogRegister;

/**
 * A checksum of each site's entries in the log, since its last whole one. The log repeats it often, so that after damage it
 * shows which sites have lost nothing.
 */
final class Register {
    /** A site takes about six bytes, so registers are at most a fifth of a large forwarder's log. */
    private static final int DUE_BYTES_PER_SITE = 32;

    private final Int2IntMap sums = new Int2IntLinkedOpenHashMap();
    private long unlistedBytes;

    void count(TableEntry entry) {
        if (entry.isRegister()) {
            unlistedBytes = 0;
            return;
        }
        CRC32C sum = new CRC32C();
        sum.update(ByteBuffer.allocate(Integer.BYTES).putInt(0, entry.isWhole() ? 0 : sums.get(entry.site())));
        sum.update(entry.bytes());
        sums.put(entry.site(), (int) sum.getValue());
        unlistedBytes += entry.bytes().length;
    }

    boolean isDue() {
        return unlistedBytes > (long) DUE_BYTES_PER_SITE * sums.size();
    }

    boolean agrees(int site, int sum) {
        return sums.containsKey(site) && sums.get(site) == sum;
    }

    TableEntry entry() {
        LogRegister.Builder register = LogRegister.newBuilder();
        sums.int2IntEntrySet().forEach(sum -> register.addSite(sum.getIntKey()).addSum(sum.getIntValue()));
        return TableEntry.of(register.build());
    }
}
