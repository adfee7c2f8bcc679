package tv.tiercast.lab.simulation;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tv.tiercast.lab.conduct.RunLog;
import tv.tiercast.protocol.forwarder.ForwarderCall;
import tv.tiercast.protocol.forwarder.ToForwarder;
import tv.tiercast.protocol.site.AgentFrame;
import tv.tiercast.protocol.site.ControllerFrame;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.protocol.site.ToSite;
import tv.tiercast.simulator.Machine;
import tv.tiercast.simulator.SimNetwork;

/**
 * Reads what sites that plan say to their controllers and forwarders, and what the controllers answer. A site would open itself
 * again on controllers that had lost its steps, so a lost write need not show from outside. It also writes down for the checker
 * what is stored, and what comes with each grant.
 */
final class ChainWatch implements SimNetwork.Tap {
    private final SimFleet fleet;
    private final RunLog log;
    private final List<String> problems;
    private final Map<Integer, WatchedChain> chains = new HashMap<>();
    private int losses;

    ChainWatch(SimFleet fleet, RunLog log, List<String> problems) {
        this.fleet = fleet;
        this.log = log;
        this.problems = problems;
    }

    @Override
    public byte[] pass(Machine from, Machine to, byte[] bytes) {
        if (losses != fleet.losses()) {
            losses = fleet.losses();
            chains.values().forEach(WatchedChain::onLoss);
        }
        try {
            if (fleet.isController(from) && !fleet.isController(to)) {
                ControllerFrame.parseFrom(bytes).getMessagesList().forEach(this::onAnswer);
            } else if (fleet.isController(to) && !fleet.isController(from)) {
                AgentFrame.parseFrom(bytes).getMessagesList().forEach(this::onMessage);
            } else if (fleet.isAgent(from) && fleet.isForwarder(to)) {
                for (ForwarderCall call : ToForwarder.parseFrom(bytes).getCallsList()) {
                    chain(call.getSite()).onInstall(call.getInstall());
                }
            }
        } catch (InvalidProtocolBufferException e) {
            report(from + " sent a malformed frame");
        }
        return bytes;
    }

    private void onMessage(FromSite message) {
        if (message.hasAppend()) {
            chain(message.getSite()).onAppend(message.getAppend());
        }
    }

    private void onAnswer(ToSite message) {
        WatchedChain chain = chain(message.getSite());
        if (message.hasDeclared()) {
            chain.onDeclared(message.getDeclared());
        }
        if (message.hasGrant()) {
            chain.onGrant(message.getGrant());
        }
        if (message.hasReceipt()) {
            chain.onReceipt(message.getReceipt());
        }
    }

    private WatchedChain chain(int site) {
        return chains.computeIfAbsent(
                site, id -> new WatchedChain(id, log, what -> report("site " + id + ": " + what)));
    }

    /** One fault would be reported with every frame that follows. */
    private void report(String problem) {
        if (problems.isEmpty()) {
            problems.add(problem);
        }
    }
}
