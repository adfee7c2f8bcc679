package tv.tiercast.core.link;

/**
 * A view of one viewer's fields in an array that all of a site's viewers share. As objects they would lie all over the
 * heap, and fetching them would cost several times the work that is done with them. A pass moves one view from row to row.
 */
public abstract class PackedRow {
    /** Where a signed number lies in a row: in which cell, and by which two shifts it is cut out of that. */
    public record Column(int cell, int left, int right) {}

    /** Deals out the columns of a row, in order. */
    public static final class Layout {
        private int usedBits;

        public Column add(int bits) {
            if (usedBits % Long.SIZE + bits > Long.SIZE) {
                addCells(0);
            }
            Column column = new Column(usedBits / Long.SIZE, usedBits % Long.SIZE, Long.SIZE - bits);
            usedBits += bits;
            return column;
        }

        /** Returns the first of so many whole cells. */
        public int addCells(int count) {
            int first = cells();
            usedBits = (first + count) * Long.SIZE;
            return first;
        }

        public int cells() {
            return (usedBits + Long.SIZE - 1) / Long.SIZE;
        }
    }

    private long[] cells;
    private int at;

    protected PackedRow(long[] cells, int at) {
        this.cells = cells;
        this.at = at;
    }

    public final void pointAt(long[] otherCells, int otherAt) {
        cells = otherCells;
        at = otherAt;
    }

    protected final long[] cells() {
        return cells;
    }

    protected final int at() {
        return at;
    }

    protected final long cell(int cell) {
        return cells[at + cell];
    }

    protected final void setCell(int cell, long value) {
        cells[at + cell] = value;
    }

    protected final int get(Column column) {
        return (int) (cells[at + column.cell] << column.left >> column.right);
    }

    protected final void set(Column column, int value) {
        long mask = -1L << column.right >>> column.left;
        cells[at + column.cell] = (cells[at + column.cell] & ~mask) | (long) value << column.right >>> column.left;
    }

    protected final boolean is(Column flag) {
        return cells[at + flag.cell] << flag.left < 0;
    }

    protected final void set(Column flag, boolean value) {
        set(flag, value ? 1 : 0);
    }
}
