package tv.tiercast.cli.monitor;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tv.tiercast.cli.monitor.ShaperLayout.Range;
import tv.tiercast.forwarder.linux.KernelLinks;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.OperationFailedException;

/** Follows an interface of this machine by the kernel's events, and reads the shapers on the way that TV takes. */
final class InterfaceGauge implements CapacityGauge {
    private static final int MAX_NAME_BYTES = 15;
    private static final Pattern SETTING = Pattern.compile("(?<name>[^/]*)(?:/(?<way>in|out))?"
            + "(?:/(?<unshaped>unshaped)|/(?<major>\\p{XDigit}{1,4}):(?<minor>\\p{XDigit}{1,4}))?");

    private final String name;
    private final @Nullable Boolean saidToComeIn;
    private final boolean unshaped;
    private final int tvClass;
    private final KernelLinks kernel;
    private @Nullable Long lastShaperKbps;
    private int lastIndex;
    private long speedKbps = UNLIMITED;

    InterfaceGauge(String setting) {
        this("--interface", setting, true);
    }

    /** @param strict whether to refuse, at the first reading, an interface that is missing or has unclear shapers */
    InterfaceGauge(String flag, String setting, boolean strict) {
        if (!System.getProperty("os.name").equals("Linux")) {
            throw new BadInputException(flag + " needs Linux");
        }
        Matcher parts = SETTING.matcher(setting);
        if (!parts.matches()) {
            throw new BadInputException(flag + " takes a name, then perhaps /in or /out, then perhaps a class such as"
                    + " /1:10 or /unshaped; not '" + setting + "'");
        }
        name = parts.group("name");
        if (name.isEmpty() || name.getBytes(UTF_8).length > MAX_NAME_BYTES) {
            throw new BadInputException("an interface's name has 1 to " + MAX_NAME_BYTES + " bytes");
        }
        saidToComeIn = parts.group("way") == null ? null : parts.group("way").equals("in");
        unshaped = parts.group("unshaped") != null;
        tvClass = parts.group("major") == null
                ? 0
                : Integer.parseInt(parts.group("major"), 16) << 16 | Integer.parseInt(parts.group("minor"), 16);
        kernel = new KernelLinks();
        lastShaperKbps = strict ? null : UNLIMITED;
    }

    @Override
    public Reading first() {
        if (lastShaperKbps == null && kernel.read(name) == null) {
            throw new OperationFailedException("there is no interface '" + name + "'");
        }
        Reading reading = read();
        if (lastShaperKbps == null) {
            lastShaperKbps = UNLIMITED; // it is down, and its shapers are judged when it comes up
        }
        return reading;
    }

    @Override
    public Reading next() {
        kernel.awaitChange();
        return read();
    }

    private Reading read() {
        return read(kernel.read(name));
    }

    Reading read(KernelLinks.@Nullable State state) {
        if (state == null || !state.up()) {
            return new Reading(0, name + (state == null ? " is gone" : " is down"));
        }
        if (state.speedKbps().isPresent() || state.index() != lastIndex) {
            lastIndex = state.index();
            speedKbps = state.speedKbps().orElse(UNLIMITED);
        }
        ShaperLayout layout = new ShaperLayout(kernel.trafficControl(), state.index(), tvClass);
        // Only a forwarder's uplink shows TV's way. Elsewhere it may be either, unless the operator has said which.
        Boolean comesIn = (saidToComeIn == null && state.isBridgesUplink()) ? Boolean.TRUE : saidToComeIn;
        Range shaped = unshaped ? Range.UNSHAPED : shapersOf(layout, comesIn);
        if (shaped.leastKbps() < Math.min(shaped.mostKbps(), speedKbps)) {
            String doubt = "the shapers of " + name + " do not show what TV can get: " + remedy(comesIn)
                    + ", or ignore them (" + name + "/unshaped)";
            if (lastShaperKbps == null) {
                throw new OperationFailedException(doubt);
            }
            long keptKbps = Math.min(Math.max(lastShaperKbps, shaped.leastKbps()), shaped.mostKbps());
            return new Reading(
                    Math.min(speedKbps, keptKbps), doubt + ". The last reading stands as far as it can", true);
        }
        lastShaperKbps = shaped.mostKbps();
        if (shaped.mostKbps() < speedKbps) {
            return new Reading(
                    shaped.mostKbps(),
                    (comesIn == null ? "" : comesIn ? "what enters " : "what leaves ") + name + " is shaped to "
                            + CapacityGauge.rate(shaped.mostKbps()));
        }
        if (state.speedKbps().isEmpty() && speedKbps != UNLIMITED) {
            return new Reading(speedKbps, name + " no longer gives its speed, so the last one stands", true);
        }
        return new Reading(
                speedKbps,
                name
                        + (speedKbps == UNLIMITED
                                ? " is up, and has no speed"
                                : " runs at " + CapacityGauge.rate(speedKbps)));
    }

    private Range shapersOf(ShaperLayout layout, @Nullable Boolean comesIn) {
        if (comesIn == null) {
            return shapersOf(layout, true).or(shapersOf(layout, false));
        }
        Range queued = comesIn ? layout.incoming() : layout.outgoing();
        return kernel.isShapedByFirewall(name, comesIn) ? queued.then(Range.UNKNOWN) : queued;
    }

    private String remedy(@Nullable Boolean comesIn) {
        return comesIn == null
                ? "say whether TV comes in by it (" + name + "/in) or goes out (" + name + "/out)"
                : "name its class (" + name + (comesIn ? "/in" : "/out") + "/1:10) or the ifb that carries it";
    }
}
