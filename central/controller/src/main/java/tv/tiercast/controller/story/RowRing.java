package tv.tiercast.controller.story;

import java.util.ArrayDeque;

/**
 * The newest rows of four longs, in pages. A row costs no object, and a full page never changes, so a fold shares the pages
 * that it does not add to with the stories that the shard's loop still reads.
 */
final class RowRing {
    static final int WIDTH = 4;
    private static final int PAGE_ROWS = 64;
    private static final int PAGE_LONGS = PAGE_ROWS * WIDTH;

    @FunctionalInterface
    interface RowVisitor {
        void visit(long a, long b, long c, long d);
    }

    private final ArrayDeque<long[]> pages = new ArrayDeque<>();
    private int used = PAGE_LONGS;

    RowRing copy() {
        RowRing copy = new RowRing();
        copy.pages.addAll(pages);
        copy.used = used;
        if (used < PAGE_LONGS) {
            copy.pages.addLast(copy.pages.removeLast().clone());
        }
        return copy;
    }

    /** Adds a row. At least the newest {@code keptRows} stay, and the ring never shrinks. */
    void add(int keptRows, long a, long b, long c, long d) {
        if (used == PAGE_LONGS) {
            if ((pages.size() - 1) * PAGE_ROWS >= keptRows) {
                pages.removeFirst();
            }
            pages.addLast(new long[PAGE_LONGS]);
            used = 0;
        }
        long[] page = pages.getLast();
        page[used++] = a;
        page[used++] = b;
        page[used++] = c;
        page[used++] = d;
    }

    /** Visits the newest rows, oldest first. */
    void forNewest(int rows, RowVisitor visitor) {
        long skip = Math.max(0, (pages.size() - 1L) * PAGE_LONGS + used - (long) rows * WIDTH);
        int pagesLeft = pages.size();
        for (long[] page : pages) {
            int end = --pagesLeft == 0 ? used : PAGE_LONGS;
            for (int at = (int) Math.min(skip, end); at < end; at += WIDTH) {
                visitor.visit(page[at], page[at + 1], page[at + 2], page[at + 3]);
            }
            skip = Math.max(0, skip - PAGE_LONGS);
        }
    }

    static long pair(long high, long low) {
        return Math.min(high, 0xffff_ffffL) << 32 | Math.min(low, 0xffff_ffffL);
    }

    static long high(long pair) {
        return pair >>> 32;
    }

    static long low(long pair) {
        return pair & 0xffff_ffffL;
    }
}
