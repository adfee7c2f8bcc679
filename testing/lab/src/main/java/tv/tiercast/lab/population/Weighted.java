package tv.tiercast.lab.population;

import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** Draws among items in proportion to their weights. */
final class Weighted<T> {
    private final List<T> items;
    private final double[] sums;

    /** The map's order matters to which item a given random number draws. */
    Weighted(Map<T, Double> weights) {
        items = List.copyOf(weights.keySet());
        sums = new double[items.size()];
        double sum = 0;
        int index = 0;
        for (double weight : weights.values()) {
            sum += weight;
            sums[index++] = sum;
        }
    }

    T draw(RandomGenerator random) {
        double point = random.nextDouble() * sums[sums.length - 1];
        int low = 0;
        int high = sums.length - 1;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (sums[middle] > point) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return items.get(low);
    }
}
