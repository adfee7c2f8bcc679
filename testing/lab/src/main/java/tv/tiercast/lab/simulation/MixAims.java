package tv.tiercast.lab.simulation;

import com.google.common.collect.Sets;
import java.util.EnumSet;
import java.util.Set;
import java.util.stream.Stream;
import tv.tiercast.checker.replay.Check;

/** The checks that each mix is there to exercise. A campaign in which one of them judged no case has proved too little. */
final class MixAims {

    private static final Set<Check> OF_FAULTS_IN_A_CUT =
            Set.of(Check.FALLBACK, Check.LOWERING_BY_FALLBACK, Check.LOST_TABLE, Check.REFILL);

    private MixAims() {}

    /** The default mix has every check that is not named here, so a new one needs a mix that meets it. */
    static Set<Check> of(Mix mix) {
        Set<Check> aims = EnumSet.copyOf(
                switch (mix) {
                    case PLANNED -> Set.of(Check.SETTLED_BUDGET, Check.RETURNED_BUDGET);
                    case DEFAULT -> EnumSet.allOf(Check.class);
                    case TIGHT, CODECS ->
                        Set.of(Check.LOWERING, Check.REFUSAL, Check.ROOM_OF_THE_REFUSED, Check.ROOM_OF_THE_WAITING);
                    case RESTORE, LONG, RENEWALS -> Set.of(Check.TELLING, Check.OPENING, Check.RENUMBERING);
                    case FALLBACK -> Sets.union(OF_FAULTS_IN_A_CUT, Set.of(Check.LEASE, Check.EARLY_CUT, Check.VOID));
                    case UNHEARD -> Set.of(Check.ENDED_CUT);
                    case LINES -> Set.of(Check.RAISE_ON_A_LINE, Check.LOAD_OF_A_PORT);
                    case HOMES -> Set.of(Check.RAISE_ON_A_LINE, Check.ROOM_OF_THE_WAITING, Check.WAIT);
                    case STALLS, SLOW -> Set.of(Check.LOWERING, Check.WAIT, Check.DELIVERED_MOVE);
                    case TIERS -> Set.of(Check.UNAVAILABLE_TIER, Check.ENCODERS, Check.CHARGED_LOAD);
                    case CHANNELS -> Set.of(Check.FAVOURED_CHANNELS, Check.OWED_RESERVE, Check.PARKING_WITHOUT_A_CUT);
                    case PACKAGES -> Set.of(Check.ENTITLEMENT, Check.STOP);
                    case CONGESTION -> Set.of(Check.INFERRED_READING, Check.LOWERING_BY_CUT);
                    case STARVED -> Set.of(Check.LOWERING, Check.ROOM_OF_THE_WAITING);
                    case TAKEOVERS, ARRIVALS -> Set.of(Check.LOWERING, Check.RAISE_ON_A_LINE);
                    case STEADY -> Set.of(Check.STEADY_STATE);
                    case TREE -> Set.of(Check.LOAD_OF_A_BRANCH, Check.HANDOFF_ON_A_BRANCH, Check.LOWERING_ON_A_BRANCH);
                });
        if (mix == Mix.DEFAULT) {
            aims.remove(Check.SAMPLED_LEDGER); // the simulation sees the receipts themselves
            aims.remove(Check.INFERRED_READING);
            aims.removeAll(OF_FAULTS_IN_A_CUT);
            Stream.of(Mix.PACKAGES, Mix.UNHEARD, Mix.STEADY, Mix.TIERS, Mix.LINES, Mix.CHANNELS, Mix.TREE)
                    .forEach(other -> aims.removeAll(of(other)));
        }

        return aims;
    }
}
