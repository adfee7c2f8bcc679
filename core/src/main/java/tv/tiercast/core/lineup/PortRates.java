package tv.tiercast.core.lineup;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import tv.tiercast.runtime.BadInputException;

/**
 * The rates that an operator has given to ports, such as those of a PON. A port's name has parts between slashes, and in a
 * pattern a star stands for the rest of one part.
 */
public final class PortRates {

    public static final int MAX_KBPS = 1_000_000_000;

    private static final int MAX_PATTERNS = 64;
    private static final Pattern FORM = Pattern.compile("(?!.*\\*[^/])\\p{Graph}{1,32}(?<!/)");

    public static final PortRates NONE = new PortRates(List.of());

    private record Rate(String pattern, int kbps) {}

    private final List<Rate> mostExactFirst;

    PortRates(Map<String, Integer> kbpsByPattern) {
        this(sorted(kbpsByPattern));
        check(kbpsByPattern);
    }

    private PortRates(List<Rate> mostExactFirst) {
        this.mostExactFirst = mostExactFirst;
    }

    /** For those that an agent passes on. A bad one can cost only handoffs, so it is no error. */
    public static PortRates unchecked(Map<String, Integer> kbpsByPattern) {
        return kbpsByPattern.isEmpty() ? NONE : new PortRates(sorted(kbpsByPattern));
    }

    private static List<Rate> sorted(Map<String, Integer> kbpsByPattern) {
        return kbpsByPattern.entrySet().stream()
                .limit(MAX_PATTERNS)
                .map(entry -> new Rate(entry.getKey(), entry.getValue()))
                .sorted(Comparator.<Rate>comparingInt(
                                rate -> -rate.pattern.replace("*", "").length())
                        .thenComparing(rate -> rate.pattern.length())
                        .thenComparing(Rate::kbps))
                .toList();
    }

    /** Throws {@link BadInputException} for a bad pattern or rate, or too many. */
    public static void check(Map<String, Integer> kbpsByPattern) {
        if (kbpsByPattern.size() > MAX_PATTERNS) {
            throw new BadInputException("port_mbps may have at most " + MAX_PATTERNS + " patterns");
        }
        kbpsByPattern.forEach(PortRates::checkOne);
    }

    public boolean isEmpty() {
        return mostExactFirst.isEmpty();
    }

    /** 0 for a port without a rate. */
    public int kbps(String port) {
        for (Rate rate : mostExactFirst) {
            if (matches(rate.pattern, port)) {
                return rate.kbps;
            }
        }
        return 0;
    }

    /** Of a port and those that it is inside, as {@code pon3/home17} is inside {@code pon3}, the ones with a rate. */
    public List<String> around(String port) {
        List<String> rated = new ArrayList<>(1);
        for (int end = port.length(); end > 0; end = port.lastIndexOf('/', end - 1)) {
            String name = port.substring(0, end);
            if (kbps(name) > 0) {
                rated.add(name);
            }
        }
        return rated;
    }

    private static void checkOne(String pattern, int kbps) {
        if (!FORM.matcher(pattern).matches()) {
            throw new BadInputException("port_mbps: '" + pattern + "' is no pattern like 'olt1/pon*'. It may have 32"
                    + " printable ASCII characters, no spaces, no slash at its end, and a star only where a part ends");
        }
        if (kbps < 1 || kbps > MAX_KBPS) {
            throw new BadInputException("port_mbps: the rate of '" + pattern + "' must be from 0.001 to 1000000");
        }
    }

    private static boolean matches(String pattern, String port) {
        int at = 0;
        for (int i = 0; i < pattern.length(); i++) {
            if (pattern.charAt(i) == '*') {
                int slash = port.indexOf('/', at);
                at = slash < 0 ? port.length() : slash;
            } else if (at == port.length() || port.charAt(at++) != pattern.charAt(i)) {
                return false;
            }
        }
        return at == port.length();
    }
}
