package tv.tiercast.core.chain;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import tv.tiercast.protocol.forwarder.ForwarderCall;
import tv.tiercast.protocol.forwarder.ForwarderEvent;
import tv.tiercast.protocol.forwarder.Install;
import tv.tiercast.protocol.forwarder.Open;
import tv.tiercast.protocol.ledger.SiteRecord;

/** Pairs a site's calls on one link with their answers, which the forwarder gives in order. */
final class ForwarderCalls {
    static final Consumer<ForwarderEvent> IGNORED = answer -> {};

    private final int site;
    private final SiteWorld world;
    private final Queue<Consumer<ForwarderEvent>> waiting = new ArrayDeque<>();
    private boolean connected;
    private boolean saved = true;
    private boolean diskUnknown;

    ForwarderCalls(int site, SiteWorld world) {
        this.site = site;
        this.world = world;
    }

    void onLink(boolean open) {
        connected = open;
        waiting.clear();
    }

    boolean isConnected() {
        return connected;
    }

    /** Whether the forwarder's disk holds all that it is known to deliver. */
    boolean isSaved() {
        return saved && !diskUnknown;
    }

    /** Whether only a new answer can tell that. */
    boolean isDiskUnknown() {
        return diskUnknown;
    }

    void read(Open.Builder open, Consumer<ForwarderEvent> onAnswer) {
        call(ForwarderCall.newBuilder().setOpen(open), onAnswer);
    }

    void install(Install.Builder install, Consumer<ForwarderEvent> onAnswer) {
        call(ForwarderCall.newBuilder().setInstall(install), onAnswer);
    }

    /** The answers that are still to come were meant for a role that has ended. */
    void abandon() {
        for (int left = waiting.size(); left > 0; left--) {
            waiting.remove();
            waiting.add(IGNORED);
        }
    }

    void onEvent(ForwarderEvent event) {
        if (event.hasTable() || event.hasInstalled() || event.hasCounters()) {
            saved = !event.hasSavedVersion();
            diskUnknown = false;
        }
        // Another agent's install comes without a word of the disk, and an early cut may have no other copy.
        diskUnknown |= event.getApplied().getRecordsList().stream().anyMatch(SiteRecord::getEarly);
        if ((event.hasTable() || event.hasInstalled() || event.hasRejected()) && !waiting.isEmpty()) {
            waiting.remove().accept(event);
        }
    }

    private void call(ForwarderCall.Builder call, Consumer<ForwarderEvent> onAnswer) {
        if (connected) {
            waiting.add(onAnswer);
            world.send(call.setSite(site).build());
        }
    }
}
