package tv.tiercast.cli.lab;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.BufferedReader;
import java.io.InputStreamReader;
import tv.tiercast.cli.Main;
import tv.tiercast.lab.fleet.Degradation;
import tv.tiercast.lab.stages.StageLog;

/**
 * The main class of the processes that the lab starts. It runs the same command line as {@link Main},
 * takes orders to degrade the node on standard input, and ends when that closes, so that even a killed
 * runner leaves nothing behind.
 */
public final class LabChild {
    private LabChild() {}

    public static void main(String[] args) {
        Degradation degradation = new Degradation();
        Thread orders = new Thread(
                () -> {
                    try {
                        new BufferedReader(new InputStreamReader(System.in, US_ASCII))
                                .lines()
                                .forEach(degradation::obey);
                    } finally {
                        Runtime.getRuntime().halt(1);
                    }
                },
                "lab-orders");
        orders.setDaemon(true);
        orders.start();
        StageLog.start();
        System.exit(Main.commandLine(degradation::applyTo, args).execute(args));
    }
}
