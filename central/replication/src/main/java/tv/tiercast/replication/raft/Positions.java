package tv.tiercast.replication.raft;

import java.util.Comparator;
import tv.tiercast.replication.wire.Position;

/** Raft's order of logs. */
public final class Positions {
    public static final Position NONE = Position.getDefaultInstance();
    public static final Comparator<Position> ORDER =
            Comparator.comparingInt(Position::getTerm).thenComparingLong(Position::getIndex);

    private Positions() {}

    public static Position of(int term, long index) {
        return Position.newBuilder().setTerm(term).setIndex(index).build();
    }

    public static boolean isBehind(Position one, Position other) {
        return ORDER.compare(one, other) < 0;
    }

    public static Position later(Position one, Position other) {
        return isBehind(one, other) ? other : one;
    }
}
