package tv.tiercast.forwarder.plane;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tv.tiercast.forwarder.plane.SilentGroups.Silence;
import tv.tiercast.forwarder.plane.TierProbes.Untried;

/**
 * A channel's silent tiers that the planner is told are dead, because the site has no room to hear the others. Only the
 * planner can make that room by priority. If the tier that the viewers then get is silent too, the word is taken back, and the
 * next try passes over that one as well. Others may be lowered meanwhile, so there is one at a time, and ever more rarely. See
 * journal/bugs/full-site-never-tries-a-dearer-tier.md.
 */
final class PresumedDeath {
    /** Time for a record, a slow switch's leave and a new group's first packets. The viewers may be parked, or not be moved. */
    private static final long LONGEST_US = 10_000_000;

    private static final long FIRST_REST_US = 60_000_000;
    private static final long LONGEST_REST_US = 16 * FIRST_REST_US;

    /** @param heardSilent the dearer tiers that the next try passes over */
    private record Rest(long lengthUs, long untilUs, List<Feed> heardSilent) {}

    /** @param presumed the silent tier, and those that are known to be silent with it */
    private record Try(Feed silent, List<Feed> presumed, List<Feed> hoped) {}

    private final Map<Feed, Rest> rests = new HashMap<>();
    private @Nullable Try tried;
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
                        arrives(silences.of(rest.getKey())) || nowUs > rest.getValue().untilUs + 2 * LONGEST_REST_US);
        if (tried == null) {
            tried = untried.stream()
                    .filter(each -> isDue(each) && !arrives(silences.of(each.silent())))
                    .findFirst()
                    .map(this::tryOf)
                    .orElse(null);
            looksOutlived = 0;
            beganUs = nowUs;
        } else if (settle(tried, silences, dead)) {
            tried = null;
        }
    }

    /** All are of one channel. */
    List<Feed> tiers() {
        return tried == null ? List.of() : tried.presumed;
    }

    /** Two silent tiers mostly mean a channel that is off the air, so they count as a first try that has failed. */
    private boolean isDue(Untried untried) {
        Rest rest = rests.get(untried.silent());
        return rest != null
                ? nowUs >= rest.untilUs
                : untried.alsoSilent().isEmpty() || untried.silentUs() >= FIRST_REST_US;
    }

    /** Once every tier has been silent, the round begins again. */
    private Try tryOf(Untried untried) {
        Rest rest = rests.get(untried.silent());
        List<Feed> passed =
                rest == null || rest.heardSilent.containsAll(untried.dearer()) ? List.of() : rest.heardSilent;
        return new Try(
                untried.silent(),
                Stream.of(
                                Stream.of(untried.silent()),
                                untried.alsoSilent().stream(),
                                untried.dearer().stream().filter(passed::contains))
                        .flatMap(some -> some)
                        .toList(),
                untried.dearer().stream().filter(feed -> !passed.contains(feed)).toList());
    }

    /** Returns whether the try has ended. */
    private boolean settle(Try attempt, SilentGroups silences, DeadTiers dead) {
        if (attempt.presumed.stream().anyMatch(feed -> arrives(silences.of(feed))) || dead.isDead(attempt.silent)) {
            return true;
        }
        List<Silence> others = attempt.hoped.stream()
                .map(silences::of)
                .filter(Objects::nonNull)
                .toList();
        looksOutlived += others.stream().anyMatch(PresumedDeath::arrives) ? 1 : 0;
        if (looksOutlived >= SilentGroups.LOOKS_OUTLIVED) {
            attempt.presumed.forEach(dead::onDeath);
            // A full site sends its viewers back to dead tiers now and then, and they must not search all over again.
            rests.put(attempt.silent, new Rest(0, nowUs, attempt.presumed));
            return true;
        }
        if (nowUs - beganUs < LONGEST_US
                && (others.isEmpty() || !others.stream().allMatch(Silence::isTooLong))) {
            return false;
        }
        Rest last = rests.get(attempt.silent);
        long lengthUs = Math.min(LONGEST_REST_US, Math.max(FIRST_REST_US, last == null ? 0 : 2 * last.lengthUs));
        List<Feed> heardSilent = Stream.concat(
                        attempt.presumed.stream(), others.stream().map(other -> other.feed))
                .toList();
        rests.put(attempt.silent, new Rest(lengthUs, nowUs + lengthUs, heardSilent));
        return true;
    }

    private static boolean arrives(@Nullable Silence silence) {
        return silence != null && silence.lastedUs == 0;
    }
}
