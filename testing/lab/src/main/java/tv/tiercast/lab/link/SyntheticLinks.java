package tv.tiercast.lab.link;

import com.google.common.base.Suppliers;
import java.util.Optional;
import java.util.Random;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Made-up links: a level per viewer, a fast and a slow autoregressive part in the logarithm, outages, and spells of
 * bursty loss. Each kind is one tape of 36 hours, the same in every process, which viewers enter at random places.
 */
public final class SyntheticLinks implements LinkModel {
    private static final int TAPE_S = 1 << 17;
    private static final int BURST_PACKETS = 4;

    /** An autoregressive part of the logarithm of bandwidth. */
    private record Wander(double sigma, double correlation) {
        double next(double value, Random random) {
            return value * correlation + random.nextGaussian() * sigma * Math.sqrt(1 - correlation * correlation);
        }
    }

    /** Spells that start at random and last one second plus an exponential number more. */
    private record Spells(double perHour, double extraS) {
        int secondsLeft(int before, Random random) {
            if (before > 1) {
                return before - 1;
            }
            return random.nextDouble() * 3600 < perHour
                    ? 1 + (int) (-StrictMath.log(1 - random.nextDouble()) * extraS)
                    : 0;
        }
    }

    /** @param depth the higher, the less gets through in a blip or an outage */
    private record Shape(
            int medianKbps, Wander fast, Wander slow, Spells blips, Spells outages, double depth, Spells losses) {}

    private static final Spells NEVER = new Spells(0, 0);

    /** Fitted to the Solis office Wi-Fi traces. Its loss, like the others', is an assumption. */
    public static final SyntheticLinks WIFI = new SyntheticLinks(
            0.46,
            new Shape(
                    13_700,
                    new Wander(0.36, 0.35),
                    new Wander(0.33, 0.94),
                    new Spells(112, 1.15),
                    NEVER,
                    6,
                    new Spells(6, 1.5)));

    /** Fitted to the Ghent 4G traces. */
    public static final SyntheticLinks CELLULAR = new SyntheticLinks(
            0.3,
            new Shape(
                    29_800,
                    new Wander(0.18, 0.45),
                    new Wander(0.385, 0.98),
                    new Spells(31, 0.9),
                    new Spells(7, 7),
                    3,
                    new Spells(6, 1.5)));

    /** An assumption throughout: no fibre traces were found. */
    public static final SyntheticLinks FIBER = new SyntheticLinks(
            0.5, new Shape(300_000, new Wander(0.03, 0.3), new Wander(0.03, 0.98), NEVER, NEVER, 1, new Spells(1, 1)));

    private final double levelSigma;
    private final Supplier<Tape> tape;

    private SyntheticLinks(double levelSigma, Shape shape) {
        this.levelSigma = levelSigma;
        this.tape = Suppliers.memoize(() -> generate(shape));
    }

    public static Optional<LinkModel> named(String name) {
        return switch (name) {
            case "wifi" -> Optional.of(WIFI);
            case "cellular" -> Optional.of(CELLULAR);
            case "fiber" -> Optional.of(FIBER);
            default -> Optional.empty();
        };
    }

    @Override
    public ViewerLink draw(RandomGenerator random) {
        float level = (float) StrictMath.exp(levelSigma * Normal.quantile(random.nextDouble()));
        return new ViewerLink(tape.get(), (int) (random.nextDouble() * TAPE_S), level);
    }

    private static Tape generate(Shape shape) {
        Random random = new Random(shape.medianKbps);
        int[] kbps = new int[TAPE_S];
        int[] lossPpm = new int[TAPE_S];
        double fast = 0;
        double slow = 0;
        int blipS = 0;
        int outageS = 0;
        int lossS = 0;
        for (int second = 0; second < TAPE_S; second++) {
            fast = shape.fast.next(fast, random);
            slow = shape.slow.next(slow, random);
            blipS = shape.blips.secondsLeft(blipS, random);
            outageS = shape.outages.secondsLeft(outageS, random);
            lossS = shape.losses.secondsLeft(lossS, random);
            double left = blipS + outageS > 0 ? 0.2 * StrictMath.pow(random.nextDouble(), shape.depth) : 1;
            kbps[second] = (int) (shape.medianKbps * StrictMath.exp(fast + slow) * left);
            lossPpm[second] = lossS > 0 ? (int) (3_000 * StrictMath.exp(random.nextGaussian())) : 0;
        }
        return new Tape(kbps, lossPpm, BURST_PACKETS);
    }
}
