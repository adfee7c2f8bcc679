package tv.tiercast.forwarder.plane;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import tv.tiercast.forwarder.plane.SilentGroups.Silence;

/** Which tiers count as dead. One returns after a steady spell, which doubles each time that it dies again. */
final class DeadTiers {
    private static final long STEADY_US = 5_000_000;

    /** A site that has no room to listen to a dead tier lets its viewers try it after this long, which doubles too. */
    private static final long RETRY_US = 60_000_000;

    private static final int MOST_DOUBLINGS = 4;
    private static final long FORGIVEN_US = 600_000_000;

    private static final class Verdict {
        boolean dead;
        int doublings = -1;
        long steadyUs;
        long unheededUs;
        long livedUs;
    }

    private final Map<Feed, Verdict> verdicts = new LinkedHashMap<>();

    void onDeath(Feed feed) {
        Verdict verdict = verdicts.computeIfAbsent(feed, first -> new Verdict());
        if (!verdict.dead) {
            verdict.dead = true;
            verdict.doublings = Math.min(MOST_DOUBLINGS, verdict.doublings + 1);
            verdict.steadyUs = 0;
            verdict.unheededUs = 0;
            verdict.livedUs = 0;
        }
    }

    /** Call it after each look. */
    void judge(SilentGroups silences) {
        List<Silence> deaths = silences.all().stream().filter(Silence::isDeath).toList();
        for (Silence death : deaths) {
            // Room is lent only if the channel has nothing else that arrives.
            Verdict ofBorrower = isDead(death.feed) || death.borrower == null ? null : verdicts.get(death.borrower);
            if (ofBorrower != null) {
                ofBorrower.dead = false;
            }
            onDeath(death.feed);
        }
        verdicts.forEach((feed, verdict) -> {
            Silence silence = silences.of(feed);
            if (!verdict.dead) {
                verdict.livedUs += UplinkMeter.EVERY_US;
            } else if (silence == null) {
                verdict.unheededUs += UplinkMeter.EVERY_US;
                verdict.dead = verdict.unheededUs < RETRY_US << verdict.doublings;
            } else if (silence.isTooLong()) {
                verdict.steadyUs = 0;
                verdict.unheededUs = 0;
            } else if (silence.wasHeard && isLastOfItsChannel(feed, silences)) {
                verdict.dead = false;
            } else if (verdict.steadyUs > 0 || silence.lastedUs == 0) {
                verdict.steadyUs += UplinkMeter.EVERY_US;
                verdict.dead = silence.lastedUs > 0 || verdict.steadyUs < STEADY_US << verdict.doublings;
            }
        });
        verdicts.values().removeIf(verdict -> verdict.livedUs >= FORGIVEN_US);
    }

    /** Whether another of its tiers is silent and none that counts as alive arrives. Viewers then cannot wait for a steady spell. */
    private boolean isLastOfItsChannel(Feed feed, SilentGroups silences) {
        List<Silence> joined = silences.all().stream()
                .filter(silence -> silence.feed.channel() == feed.channel())
                .toList();
        return joined.stream().anyMatch(Silence::isDeath)
                && joined.stream().allMatch(silence -> isDead(silence.feed) || silence.isTooLong());
    }

    void forget(Predicate<Feed> which) {
        verdicts.keySet().removeIf(which);
    }

    boolean isDead(Feed feed) {
        Verdict verdict = verdicts.get(feed);
        return verdict != null && verdict.dead;
    }

    List<Feed> all() {
        return verdicts.keySet().stream().filter(this::isDead).toList();
    }
}
