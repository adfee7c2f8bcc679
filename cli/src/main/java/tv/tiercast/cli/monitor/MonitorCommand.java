package tv.tiercast.cli.monitor;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tv.tiercast.cli.monitor.CapacityGauge.Reading;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.protocol.forwarder.LinkCapacity;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.OperationFailedException;
import tv.tiercast.runtime.keys.Credentials;
import tv.tiercast.runtime.real.RealPlatform;

@Command(
        name = "monitor",
        header = "Runs a site's link monitor, which tells its forwarder what the uplink can carry.",
        description = "Of several interfaces and devices, the lowest reading counts.")
public final class MonitorCommand implements Runnable {
    private static final Logger LOG = LoggerFactory.getLogger(MonitorCommand.class);
    private static final long WITHDRAW_WITHIN_S = 10;

    @Spec
    private CommandSpec spec;

    @Option(
            names = "--keys",
            required = true,
            paramLabel = "DIR",
            description = "Its folder from 'tiercast keys enrol'.")
    private Path keys;

    @Option(names = "--site", paramLabel = "ID", description = "Default: the one site of its certificate.")
    private @Nullable Integer site;

    @Option(names = "--forwarder", paramLabel = "HOST:PORT", description = "The site's forwarder.")
    private Address forwarder = Address.loopback(7600);

    @Option(
            names = "--interface",
            paramLabel = "NAME",
            showDefaultValue = Visibility.NEVER,
            description =
                    "A Linux interface to follow: its carrier, speed and shapers. With a shaper, add /in or /out for the way that TV crosses it,"
                            + " and perhaps /1:10 for TV's class, or /unshaped to ignore its shapers.")
    private List<String> interfaces = new ArrayList<>();

    @Option(
            names = "--snmp",
            paramLabel = "FILE",
            showDefaultValue = Visibility.NEVER,
            description = "A file that names a device to poll, and its interfaces.")
    private List<Path> snmpFiles = new ArrayList<>();

    @Option(
            names = "--tv-share",
            paramLabel = "SHARE",
            description = "The most of the link that TV may use. The rest is slack for control traffic and bursts."
                    + " A site's own tv_share counts if it is lower.")
    private double tvShare = 0.94;

    @Option(
            names = "--withdraw",
            description = "Takes back the readings of the site's stopped monitors, and ends. Otherwise they stand.")
    private boolean withdraw;

    private final Map<CapacityGauge, Reading> readings = new LinkedHashMap<>();

    @Override
    public void run() {
        if (withdraw == (interfaces.size() + snmpFiles.size() > 0)) {
            throw new BadInputException("give --interface or --snmp, or else --withdraw");
        }
        if (!(tvShare > 0 && tvShare <= 1)) {
            throw new BadInputException("--tv-share is above 0, and at most 1");
        }
        Credentials credentials = Credentials.load(keys);
        int number = siteOf(credentials.identity());
        List<CapacityGauge> gauges = new ArrayList<>();
        interfaces.forEach(name -> gauges.add(new InterfaceGauge(name)));
        snmpFiles.forEach(file -> gauges.add(new SnmpGauge(new SnmpFile(file))));
        gauges.forEach(gauge -> readings.put(gauge, gauge.first()));
        try (RealPlatform platform = RealPlatform.startNode(credentials)) {
            readings.values().forEach(this::log);
            CapacityReporter reporter = new CapacityReporter(platform, forwarder, number, lowest());
            gauges.forEach(gauge -> follow(gauge, reporter, platform));
            CompletableFuture<OperationFailedException> end =
                    platform.failure().applyToEither(reporter.refusal, why -> why);
            if (withdraw) {
                end.completeOnTimeout(
                        new OperationFailedException(
                                "cannot reach " + forwarder + ", or it has not confirmed the withdrawal"),
                        WITHDRAW_WITHIN_S,
                        SECONDS);
            }
            CompletableFuture.anyOf(reporter.taken, end).join();
            if (!end.isDone()) {
                spec.commandLine()
                        .getOut()
                        .println(
                                withdraw
                                        ? describeWithdrawal(number, reporter.taken.join())
                                        : "monitor ready: reporting to " + forwarder);
            }
            if (end.isDone() || !withdraw) {
                throw end.join();
            }
        }
    }

    private static String describeWithdrawal(int site, List<String> running) {
        return running.isEmpty()
                ? "Site " + site + " has no link reading now."
                : "Site " + site + " now has only the readings of running monitors: " + String.join(", ", running)
                        + ".";
    }

    private int siteOf(Identity identity) {
        if (site == null && identity.sites().size() != 1) {
            throw new BadInputException("the certificate in " + keys + " is for several sites; name one with --site");
        }
        int number = site != null ? site : identity.sites().stream().findFirst().orElseThrow();
        if (identity.role() != Identity.Role.MONITOR || !identity.sites().contains(number)) {
            throw new BadInputException("the certificate in " + keys + " is not that of a monitor of site " + number);
        }
        return number;
    }

    private void follow(CapacityGauge gauge, CapacityReporter reporter, RealPlatform platform) {
        Thread thread = new Thread(
                () -> {
                    try {
                        while (true) {
                            take(gauge, gauge.next(), reporter);
                        }
                    } catch (InterruptedException | RuntimeException e) {
                        platform.fail("the link cannot be read: " + e, e);
                    }
                },
                "gauge");
        thread.setDaemon(true);
        thread.start();
    }

    private synchronized void take(CapacityGauge gauge, Reading reading, CapacityReporter reporter) {
        if (!reading.equals(readings.put(gauge, reading))) {
            reporter.report(lowest());
            log(reading);
        }
    }

    private LinkCapacity lowest() {
        long kbps = readings.values().stream().mapToLong(Reading::kbps).min().orElse(CapacityGauge.UNLIMITED);
        LinkCapacity.Builder lowest = LinkCapacity.newBuilder().setWithdraws(withdraw);
        readings.values().stream()
                .filter(Reading::inDoubt)
                .findFirst()
                .ifPresent(old -> lowest.setDoubt(old.grounds()));
        if (kbps != CapacityGauge.UNLIMITED) {
            lowest.setUplinkKbps(kbps).setKbps(Budgets.tvKbps((double) kbps, tvShare));
        }
        return lowest.build();
    }

    private void log(Reading reading) {
        LinkCapacity tv = lowest();
        LOG.info(
                "{}; TV {}",
                reading.grounds(),
                tv.hasKbps() ? "may use " + CapacityGauge.rate(tv.getKbps()) : "has no known limit");
    }
}
