package tv.tiercast.core.chain;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.chain.KeptStep;
import tv.tiercast.protocol.chain.StoredChain;

/** A site's last snapshot and the steps delivered since, as a replica holds them. What it has handed out never changes. */
final class SiteBytes {
    private static final int PAGE_BYTES = 4 << 10;
    private static final byte[] NO_PAGE = {};

    private final List<ByteString> pages;
    private ByteString snapshot;
    private byte[] open = NO_PAGE;
    private int used;
    private long stepBytes;

    /** The page that begins with the newest opening; negative if none is known to. */
    private int openingPage = -1;

    SiteBytes(ByteString snapshot, List<ByteString> pages) {
        this.snapshot = snapshot;
        this.pages = new ArrayList<>(pages);
        this.stepBytes = sizeOf(pages);
    }

    long stepBytes() {
        return stepBytes;
    }

    void add(KeptStep step, boolean opens) {
        int size = CodedOutputStream.computeMessageSizeNoTag(step);
        if (used + size > open.length || opens) {
            closePage();
            openingPage = opens ? pages.size() : openingPage;
            open = new byte[Math.max(PAGE_BYTES, size)];
        }
        try {
            CodedOutputStream.newInstance(open, used, size).writeMessageNoTag(step);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        used += size;
        stepBytes += size;
    }

    /** Later steps go to a new page. */
    void closePage() {
        if (used > 0) {
            pages.add(UnsafeByteOperations.unsafeWrap(open, 0, used));
        }
        open = NO_PAGE;
        used = 0;
    }

    /** It copies nothing. */
    StoredChain.Builder toMessage() {
        StoredChain.Builder chain =
                StoredChain.newBuilder().setSnapshot(snapshot).addAllDelivered(pages);
        return used == 0 ? chain : chain.addDelivered(UnsafeByteOperations.unsafeWrap(open, 0, used));
    }

    /** The same without what an opening has replaced, which only stories need. */
    StoredChain.Builder sinceOpening(int site) {
        StoredChain.Builder all = toMessage();
        return openingPage < 0
                ? all
                : StoredChain.newBuilder()
                        .setSnapshot(new Ledger(site).snapshot().toByteString())
                        .addAllDelivered(all.getDeliveredList().subList(openingPage, all.getDeliveredCount()));
    }

    /** Takes a snapshot in place of the former one and the first pages. */
    void replace(int firstPages, ByteString folded) {
        List<ByteString> gone = pages.subList(0, firstPages);
        stepBytes -= sizeOf(gone);
        gone.clear();
        snapshot = folded;
        openingPage = Math.max(-1, openingPage - firstPages);
    }

    private static long sizeOf(List<ByteString> pages) {
        return pages.stream().mapToLong(ByteString::size).sum();
    }
}
