package tv.tiercast.lab.simulation;

import com.google.common.collect.Sets;
import java.util.EnumSet;
import java.util.Set;
import java.util.stream.Stream;
import tv.tiercast.checker.replay.Check;
import tv.tiercast.protocol.Planning;

/** The checks that each mix is there to exercise. A campaign in which one of them judged no case has proved too little. */
final class MixAims {
    /**
     * A right product almost never gives these a case. The first needs a forwarder that lost a table without a spoiled disk, and
     * the second a record with several requests while viewers wait. Scripted tests show that they can fail.
     */
    private static final Set<Check> GUARDS = Set.of(Check.SAVED_BUDGET, Check.ORDER_OF_REQUESTS);

    private static final Set<Check> OF_FAULTS_IN_A_CUT =
            Set.of(Check.FALLBACK, Check.LOWERING_BY_FALLBACK, Check.LOST_TABLE, Check.REFILL);

    private MixAims() {}

    /** The default mix has every check that is not named here, so a new one needs a mix that meets it. */
    static Set<Check> of(Mix mix, Planning planning) {
        Set<Check> aims = EnumSet.copyOf(
                switch (mix) {
                    case DEFAULT -> EnumSet.allOf(Check.class);
                    case TIGHT, CODECS ->
                        Set.of(Check.LOWERING, Check.REFUSAL, Check.ROOM_OF_THE_REFUSED, Check.ROOM_OF_THE_WAITING);
                    case RESTORE, LONG, RENEWALS -> Set.of(Check.TELLING, Check.OPENING, Check.RENUMBERING);
                    case FALLBACK -> Sets.union(OF_FAULTS_IN_A_CUT, Set.of(Check.LEASE, Check.EARLY_CUT, Check.VOID));
                    case UNHEARD -> Set.of(Check.ENDED_CUT);
                    case LINES -> Set.of(Check.RAISE_ON_A_LINE);
                    case STALLS, SLOW -> Set.of(Check.LOWERING, Check.WAIT, Check.DELIVERED_MOVE);
                    case TIERS -> Set.of(Check.UNAVAILABLE_TIER, Check.ENCODERS);
                    case STEADY -> Set.of(Check.STEADY_STATE);
                });
        if (mix == Mix.DEFAULT) {
            aims.removeAll(Sets.union(GUARDS, OF_FAULTS_IN_A_CUT));
            Stream.of(Mix.UNHEARD, Mix.STEADY, Mix.TIERS, Mix.LINES)
                    .forEach(other -> aims.removeAll(of(other, planning)));
        }
        if (planning == Planning.AT_CONTROLLERS) {
            aims.removeAll(Check.ofChains());
        }
        return aims;
    }
}
