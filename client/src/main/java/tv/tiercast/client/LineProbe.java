package tv.tiercast.client;

import static tv.tiercast.client.Measurement.UNKNOWN;
import static tv.tiercast.protocol.datagram.Datagrams.LONGEST_TRAIN;

import tv.tiercast.protocol.ledger.Reason;

/**
 * Finds what a line could carry beyond the paced stream on it, so that a viewer that was lowered need not try higher tiers
 * blindly. It asks the agent for a short train of datagrams, and times them. It has no socket or clock: once a second,
 * call {@link #complete} and then {@link #nextTrain}. The trials behind its constants are in journal/probing-a-line.md.
 */
public final class LineProbe {
    private static final int SHORTEST_TRAIN = 3;

    private static final int NO_QUEUE_SEEN = Integer.MAX_VALUE;

    /** One datagram of the stream, which may just have drawn on the bucket, weighs as much as so many of a train. */
    private static final int STREAM_DATAGRAM = 3;

    /** A train grows until it comes in this many clumps, and until it has queued for this long. */
    private static final int ENOUGH_CLUMPS = TrainArrivals.LEAST_CLUMPS + 1;

    private static final long ENOUGH_QUEUED_US = 4_000;

    /** A line of this many times the tier has room for the next one. */
    private static final int AMPLE_TIMES = 3;

    /** A stream that overflows so soon after a move up never fitted, whatever the trains said. */
    private static final int VERDICT_S = 2;

    /** Probing ends after this many trains in a row that found no limit near the tier. */
    private static final int AMPLE_TRAINS = 20;

    /** A line with less than a quarter to spare gets a train only this often. */
    private static final int TIGHT_EVERY_S = 3;

    /** With this much loss the stream may not fit, and what arrives of it is the better measure. */
    private static final int OVERFLOW_PPM = 20_000;

    /** The most of a stream that a train can push out of a queue: about three of its datagrams. */
    private static final int MOST_HARM_KBIT = 35;

    private static final int FIRST_REST_S = 60;
    private static final int LONGEST_REST_S = 3_600;

    private final TrainArrivals arrivals = new TrainArrivals();
    private int tierKbps;

    /** The highest tier that the viewer has lost to its link, and not regained; 0 while there is nothing to find out. */
    private int lostKbps;

    private int length = SHORTEST_TRAIN;

    /** The most datagrams that the line passes at once, before it begins to queue. */
    private int bucket = NO_QUEUE_SEEN;

    private int asked;
    private int ampleTrains;
    private int tightForS;
    private boolean suspected;
    private boolean vouched;
    private int verdictInS;
    private int restForS;
    private int nextRestS = FIRST_REST_S;

    /** Call for each new assignment. */
    public void onAssignment(int kbps, Reason reason) {
        if (kbps < tierKbps && reason == Reason.OWN_LINK) {
            lostKbps = Math.max(lostKbps, tierKbps);
            ampleTrains = 0;
        } else if (kbps >= lostKbps) {
            lostKbps = 0;
        } else if (kbps > tierKbps) {
            ampleTrains = 0;
        }
        verdictInS = vouched && kbps > tierKbps ? VERDICT_S : 0;
        tierKbps = kbps;
        suspected = false;
    }

    /** Call when a datagram of the newest train comes, with the kernel's time for that. */
    public void onDatagram(long arrivedUs) {
        arrivals.add(arrivedUs);
    }

    /** Adds the line's rate, if the last train has shown it, to what the player saw in the same second. */
    public Measurement complete(Measurement seen) {
        int lineKbps = asked > 0 ? readTrain() : tightForS > 0 ? tierKbps : UNKNOWN;
        watchForHarm(seen);
        judgeRaise(seen);
        vouched = lineKbps > tierKbps;
        tightForS = Math.max(0, tightForS - 1);
        restForS = Math.max(0, restForS - 1);
        asked = 0;
        // A stream that arrives whole proves its own rate, so a train that reads low lowers nobody.
        return lineKbps == UNKNOWN || !isPacedAndFits(seen)
                ? seen
                : new Measurement(
                        Math.max(tierKbps, lineKbps), seen.receivedKbps(), seen.lossPpm(), seen.burstPackets());
    }

    /** How many datagrams to ask for now, given what the player has just seen; 0 for none. */
    public int nextTrain(Measurement seen) {
        arrivals.clear();
        asked = lostKbps > 0 && tightForS == 0 && restForS == 0 && !suspected && isPacedAndFits(seen) ? length : 0;
        return asked;
    }

    private boolean isPacedAndFits(Measurement seen) {
        return tierKbps > 0
                && seen.bandwidthKbps() == UNKNOWN
                && seen.receivedKbps() > 0
                && seen.lossPpm() < OVERFLOW_PPM;
    }

    private int readTrain() {
        if (arrivals.count() != asked) {
            return UNKNOWN;
        }
        int kbps = arrivals.kbps();
        if (kbps != UNKNOWN) {
            bucket = Math.min(bucket, arrivals.firstClump() + STREAM_DATAGRAM);
        } else if (asked == LONGEST_TRAIN && arrivals.leastKbps(bucket) >= AMPLE_TIMES * tierKbps) {
            kbps = arrivals.leastKbps(bucket);
        }
        length = Math.min(LONGEST_TRAIN, length + growth());
        boolean limited = kbps != UNKNOWN && kbps < AMPLE_TIMES * tierKbps;
        tightForS = limited && kbps < tierKbps + tierKbps / 4 ? TIGHT_EVERY_S : 0;
        ampleTrains = limited ? 0 : ampleTrains + 1;
        lostKbps = ampleTrains < AMPLE_TRAINS ? lostKbps : 0;
        return kbps;
    }

    /** A train grows slowly until the line has shown that it queues what it cannot pass at once. */
    private int growth() {
        long queuedUs = arrivals.queuedUs();
        if (queuedUs < ENOUGH_QUEUED_US * 3 / 4) {
            int boldStep = queuedUs < ENOUGH_QUEUED_US / 2 ? length : length / 2;
            return bucket == NO_QUEUE_SEEN ? 2 : boldStep;
        }
        if (queuedUs < ENOUGH_QUEUED_US || arrivals.clumps() < ENOUGH_CLUMPS) {
            return 1;
        }
        long neededClumps = Math.max(ENOUGH_CLUMPS, 2 * ENOUGH_QUEUED_US * arrivals.clumps() / queuedUs);
        return (int) Math.min(0, neededClumps - arrivals.clumps());
    }

    /**
     * A policer or a very short queue drops what it cannot hold. That shows as a train with a part missing, or as a slight loss
     * of the stream that ends when the trains pause.
     */
    private void watchForHarm(Measurement seen) {
        if (suspected && seen.lossPpm() == 0) {
            rest();
        }
        long lostKbit = (long) seen.lossPpm() * tierKbps / 1_000_000;
        suspected = asked > 0
                && arrivals.count() > 0
                && lostKbit <= MOST_HARM_KBIT
                && (seen.lossPpm() > 0 || arrivals.count() < asked);
    }

    /** Trains overlook a policer with a deep bucket, and what other traffic takes of the line. */
    private void judgeRaise(Measurement seen) {
        if (verdictInS > 0 && seen.lossPpm() >= OVERFLOW_PPM) {
            verdictInS = 0;
            rest();
        } else if (verdictInS > 0 && seen.receivedKbps() > 0 && --verdictInS == 0) {
            nextRestS = FIRST_REST_S;
        }
    }

    private void rest() {
        restForS = nextRestS;
        nextRestS = Math.min(LONGEST_REST_S, 4 * nextRestS);
        length = SHORTEST_TRAIN;
        bucket = NO_QUEUE_SEEN;
    }
}
