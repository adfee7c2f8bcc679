package tv.tiercast.forwarder.plane;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tv.tiercast.forwarder.plane.SilentGroups.Silence;
import tv.tiercast.forwarder.plane.TierProbes.Untried;

/**
 * A silent tier that the planner is told is dead, because the site has no room to hear any other of its channel. Only the
 * planner can make that room by priority. If the tier that the viewers then get is silent too, the channel is off the air,
 * and the word is taken back. Others may be lowered meanwhile, so there is one at a time, and ever more rarely. See
 * journal/bugs/full-site-never-tries-a-dearer-tier.md.
 */
final class PresumedDeath {
    /** Time for a record, a slow switch's leave and a new group's first packets. The viewers may be parked, or not be moved. */
    private static final long LONGEST_US = 10_000_000;

    private static final long FIRST_REST_US = 60_000_000;
    private static final long LONGEST_REST_US = 16 * FIRST_REST_US;

    private record Rest(long lengthUs, long untilUs) {}

    private final Map<Feed, Rest> rests = new HashMap<>();
    private @Nullable Untried presumed;
    private int looksOutlived;
    private long beganUs;
    /** Counted by looks, as silences are. */
    private long nowUs;

    /**
     * Call it after each look.
     *
     * @param untried the highest priority first
     */
    void review(SilentGroups silences, DeadTiers dead, List<Untried> untried) {
        nowUs += UplinkMeter.EVERY_US;
        rests.entrySet()
                .removeIf(rest ->
                        arrives(silences.of(rest.getKey())) || nowUs > rest.getValue().untilUs + LONGEST_REST_US);
        if (presumed == null) {
            presumed = untried.stream()
                    .filter(each -> !isResting(each.silent()) && !arrives(silences.of(each.silent())))
                    .findFirst()
                    .orElse(null);
            looksOutlived = 0;
            beganUs = nowUs;
        } else if (settle(presumed, silences, dead)) {
            presumed = null;
        }
    }

    /** None or one. */
    List<Feed> tiers() {
        return presumed == null ? List.of() : List.of(presumed.silent());
    }

    /** Returns whether the presumption has ended. */
    private boolean settle(Untried tried, SilentGroups silences, DeadTiers dead) {
        Feed feed = tried.silent();
        if (arrives(silences.of(feed)) || dead.isDead(feed)) {
            return true;
        }
        List<Silence> others = tried.dearer().stream()
                .map(silences::of)
                .filter(Objects::nonNull)
                .toList();
        looksOutlived += others.stream().anyMatch(PresumedDeath::arrives) ? 1 : 0;
        if (looksOutlived >= SilentGroups.LOOKS_OUTLIVED) {
            dead.onDeath(feed);
            return true;
        }
        if (nowUs - beganUs < LONGEST_US
                && (others.isEmpty() || !others.stream().allMatch(Silence::isTooLong))) {
            return false;
        }
        Rest last = rests.get(feed);
        long lengthUs = last == null ? FIRST_REST_US : Math.min(LONGEST_REST_US, 2 * last.lengthUs);
        rests.put(feed, new Rest(lengthUs, nowUs + lengthUs));
        return true;
    }

    private boolean isResting(Feed feed) {
        Rest rest = rests.get(feed);
        return rest != null && nowUs < rest.untilUs;
    }

    private static boolean arrives(@Nullable Silence silence) {
        return silence != null && silence.lastedUs == 0;
    }
}
