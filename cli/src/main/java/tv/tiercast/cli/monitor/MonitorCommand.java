package tv.tiercast.cli.monitor;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tv.tiercast.cli.ReadyFile;
import tv.tiercast.core.ledger.LinkTree;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.OperationFailedException;
import tv.tiercast.runtime.keys.Credentials;
import tv.tiercast.runtime.real.RealPlatform;

@Command(
        name = "monitor",
        header = "Runs a site's link monitor, which tells its forwarder what the uplink can carry.",
        description =
                "It takes the place of the forwarder's own reading. Of several interfaces and devices, the lowest reading counts.")
public final class MonitorCommand implements Runnable {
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

    @Option(
            names = "--link",
            paramLabel = "NAME",
            showDefaultValue = Visibility.NEVER,
            description = "The link of the site's tree that it reads. Default: the uplink.")
    private String link = "";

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
    private double tvShare = UplinkReader.USUAL_TV_SHARE;

    @Option(
            names = "--withdraw",
            description = "Takes back the readings of the site's stopped monitors, and ends. Otherwise they stand.")
    private boolean withdraw;

    @Override
    public void run() {
        if (withdraw == (interfaces.size() + snmpFiles.size() > 0)) {
            throw new BadInputException("give --interface or --snmp, or else --withdraw");
        }
        if (!(tvShare > 0 && tvShare <= 1)) {
            throw new BadInputException("--tv-share is above 0, and at most 1");
        }
        if (!link.isEmpty() && !LinkTree.isName(link)) {
            throw new BadInputException("'" + link + "' cannot be the name of a link");
        }
        Credentials credentials = Credentials.load(keys);
        int number = siteOf(credentials.identity());
        List<CapacityGauge> gauges = new ArrayList<>();
        interfaces.forEach(name -> gauges.add(new InterfaceGauge(name)));
        snmpFiles.forEach(file -> gauges.add(new SnmpGauge(new SnmpFile(file))));
        UplinkReader reader = new UplinkReader(gauges, tvShare);
        try (RealPlatform platform = RealPlatform.startNode(credentials)) {
            CapacityReporter reporter = new CapacityReporter(
                    platform,
                    forwarder,
                    number,
                    reader.lowest().toBuilder()
                            .setLink(link)
                            .setWithdraws(withdraw)
                            .build());
            if (!withdraw) {
                reader.follow(reporter::report, e -> platform.fail("the link cannot be read: " + e, e));
            }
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
                if (withdraw) {
                    spec.commandLine().getOut().println(describeWithdrawal(number, reporter.taken.join()));
                    return;
                }
                ReadyFile.announce(spec, "reporting to " + forwarder);
            }
            throw end.join();
        }
    }

    private String describeWithdrawal(int number, List<String> running) {
        String subject = (link.isEmpty() ? "Site " : "Link " + link + " of site ") + number;
        return running.isEmpty()
                ? subject + " has no link reading now."
                : subject + " now has only the readings of running monitors: " + String.join(", ", running) + ".";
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
}
