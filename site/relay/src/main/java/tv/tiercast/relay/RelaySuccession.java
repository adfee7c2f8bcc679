package tv.tiercast.relay;

import tv.tiercast.protocol.relay.RelayOrders;
import tv.tiercast.protocol.relay.RelaySign;

/**
 * Whether this relay serves. The forwarder appoints one. While it is silent too, a standby stands in for a relay whose signs
 * of life have stopped, and the relay that stood in last prevails. Time is counted in beats, so a relay's own pause is none.
 */
final class RelaySuccession {
    /** Longer than a running forwarder takes to appoint another relay. */
    private static final int PATIENCE_BEATS = 10;

    /** A stand-in that has been silent for this long does not keep the forwarder's choice from serving. */
    private static final int STAND_IN_BEATS = 5;

    private final RelaySigns signs;
    private final long run;
    private boolean serves;

    /** 0 unless this relay stands in, and no forwarder has agreed yet. */
    private long term;

    private long highestTerm;
    private long beats;
    private long answeredBeat;
    private long signBeat = Long.MIN_VALUE;
    private long standInBeat = Long.MIN_VALUE;

    /** Orders that answer an earlier beat were given without knowing what the relays have settled since. */
    private long settledNumber;

    RelaySuccession(RelaySigns signs, long run) {
        this.signs = signs;
        this.run = run;
    }

    boolean serves() {
        return serves;
    }

    boolean standsIn() {
        return term > 0;
    }

    /** Call it ten times a second, before the beat of this number is sent. */
    void onBeat(long number) {
        beats++;
        for (RelaySign sign : signs.take()) {
            if (sign.getRun() != run) {
                onSign(sign, number);
            }
        }
        if (!serves && isLeftAlone()) {
            serves = true;
            term = ++highestTerm;
            settledNumber = number;
        }
        if (serves) {
            signs.give(RelaySign.newBuilder().setRun(run).setTerm(term).build());
        }
    }

    void onOrders(RelayOrders orders) {
        answeredBeat = Math.max(1, beats);
        boolean isOutdated = orders.getBeat() != 0 && orders.getBeat() < settledNumber;
        boolean anotherStandsIn = !serves && standInBeat > beats - STAND_IN_BEATS;
        if (!isOutdated && !anotherStandsIn) {
            serves = orders.getServe();
            term = 0;
        }
    }

    private void onSign(RelaySign sign, long number) {
        signBeat = beats;
        highestTerm = Math.max(highestTerm, sign.getTerm());
        if (sign.getTerm() > 0) {
            standInBeat = beats;
            if (serves && (sign.getTerm() == term ? sign.getRun() > run : sign.getTerm() > term)) {
                serves = false;
                term = 0;
                settledNumber = number;
            }
        }
    }

    /** One that has never had orders has no tickets. One that has never heard a sign may be beside an older release. */
    private boolean isLeftAlone() {
        return answeredBeat > 0 && signBeat > 0 && beats - Math.max(answeredBeat, signBeat) >= PATIENCE_BEATS;
    }
}
