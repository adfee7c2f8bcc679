package tv.tiercast.cli.monitor;

import static java.nio.charset.StandardCharsets.UTF_8;

import tv.tiercast.forwarder.linux.KernelLinks;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.OperationFailedException;

/** Follows an interface of this machine by the kernel's events. */
final class InterfaceGauge implements Gauge {
    private static final int MAX_NAME_BYTES = 15;

    private final String name;
    private final KernelLinks kernel;

    InterfaceGauge(String name) {
        if (!System.getProperty("os.name").equals("Linux")) {
            throw new BadInputException("--interface needs Linux");
        }
        if (name.isEmpty() || name.getBytes(UTF_8).length > MAX_NAME_BYTES) {
            throw new BadInputException("an interface's name has 1 to " + MAX_NAME_BYTES + " bytes");
        }
        this.name = name;
        this.kernel = new KernelLinks();
    }

    @Override
    public Reading first() {
        if (kernel.read(name) == null) {
            throw new OperationFailedException("there is no interface '" + name + "'");
        }
        return read();
    }

    @Override
    public Reading next() {
        kernel.awaitChange();
        return read();
    }

    private Reading read() {
        KernelLinks.State state = kernel.read(name);
        if (state == null || !state.up()) {
            return new Reading(0, name + (state == null ? " is gone" : " is down"));
        }
        long speedKbps = state.speedKbps().orElse(UNLIMITED);
        long shaperKbps = state.shaperKbps().orElse(UNLIMITED);
        if (shaperKbps < speedKbps) {
            return new Reading(shaperKbps, name + " is shaped to " + Gauge.rate(shaperKbps));
        }
        return new Reading(
                speedKbps,
                name + (speedKbps == UNLIMITED ? " is up, and has no speed" : " runs at " + Gauge.rate(speedKbps)));
    }
}
