package tv.tiercast.cli.node;

import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tv.tiercast.forwarder.linux.LinuxBridge;

@Command(name = "unbridge", description = "Takes a stopped forwarder's rules, entries and settings off a bridge.")
public final class UnbridgeCommand implements Runnable {
    @Spec
    private CommandSpec spec;

    @Option(names = "--bridge", required = true, paramLabel = "NAME", description = "The bridge that it steered.")
    private String bridge;

    @Option(names = "--uplink", required = true, paramLabel = "NAME", description = "The port towards the head-end.")
    private String uplink;

    @Override
    public void run() {
        LinuxBridge.release(bridge, uplink);
        spec.commandLine().getOut().println(bridge + " is a plain bridge again: its lines join groups by themselves");
    }
}
