package tv.tiercast.core.chain;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import tv.tiercast.protocol.forwarder.ForwarderCall;
import tv.tiercast.protocol.forwarder.ForwarderEvent;
import tv.tiercast.protocol.forwarder.Install;
import tv.tiercast.protocol.forwarder.Open;
import tv.tiercast.protocol.forwarder.Rejected;
import tv.tiercast.protocol.forwarder.SavedReadings;
import tv.tiercast.protocol.ledger.SiteRecord;

/** Pairs a site's calls on one link with their answers, which the forwarder gives in order. */
final class ForwarderCalls {
    static final Consumer<ForwarderEvent> IGNORED = answer -> {};

    private record Call(boolean reads, Consumer<ForwarderEvent> onAnswer) {}

    private final int site;
    private final SiteWorld world;
    private final Queue<Call> waiting = new ArrayDeque<>();
    private boolean connected;
    private boolean saved = true;
    private boolean diskUnknown;
    private List<Long> leftOut = List.of();
    private ByteString savedNote = ByteString.EMPTY;

    /** They are handed back with each read, in case the forwarder's disk has lost them. */
    private SavedReadings readings = SavedReadings.getDefaultInstance();

    ForwarderCalls(int site, SiteWorld world) {
        this.site = site;
        this.world = world;
    }

    void onLink(boolean open) {
        connected = open;
        waiting.clear();
        leftOut = List.of();
    }

    /** The viewers that the table has a place for, and a driven switch has not. */
    List<Long> leftOut() {
        return leftOut;
    }

    boolean isConnected() {
        return connected;
    }

    boolean isIdle() {
        return waiting.isEmpty();
    }

    /** Whether the forwarder's disk holds all that it is known to deliver, and is not known to fail. */
    boolean isSaved() {
        return saved && !diskUnknown;
    }

    /** Whether only a new answer can tell that. */
    boolean isDiskUnknown() {
        return diskUnknown;
    }

    void read(Open.Builder open, Consumer<ForwarderEvent> onAnswer) {
        call(ForwarderCall.newBuilder().setOpen(open.setReadings(readings)), onAnswer);
    }

    void install(Install.Builder install, Consumer<ForwarderEvent> onAnswer) {
        call(ForwarderCall.newBuilder().setInstall(install), onAnswer);
    }

    /** Has the install carry the agent's note, if the forwarder has another. Returns whether it does. */
    boolean addNote(Install.Builder install) {
        ByteString note = world.note();
        if (!note.isEmpty() && !note.equals(savedNote)) {
            savedNote = note;
            install.setNote(note);
        }
        return install.hasNote();
    }

    /** The answers that are still to come were meant for a role that has ended. */
    void abandon() {
        for (int left = waiting.size(); left > 0; left--) {
            waiting.add(new Call(waiting.remove().reads, IGNORED));
        }
    }

    void onEvent(ForwarderEvent event) {
        leftOut = event.hasLeftOut() ? event.getLeftOut().getViewersList() : leftOut;
        if (event.hasTable() || event.hasInstalled() || event.hasCounters()) {
            saved = !event.hasSavedVersion();
            diskUnknown = false;
        }
        // Another agent's install may come without a word of the disk, and an early cut may have no other copy.
        diskUnknown |= !event.getApplied().getDurable()
                && event.getApplied().getRecordsList().stream().anyMatch(SiteRecord::getEarly);
        if (event.hasTable()) {
            savedNote = event.getTable().getNote();
            readings = event.getTable().getCapacity().getAll();
        } else if (event.hasCapacity()) {
            readings = event.getCapacity().getAll();
        } else if (event.hasRejected()) {
            savedNote = ByteString.EMPTY;
            saved &= event.getRejected().getCause() != Rejected.Cause.UNSAVED;
        }
        // An answer of the other kind is for a steward that had this link before.
        Call next = waiting.peek();
        if (next != null && (event.hasRejected() || (next.reads ? event.hasTable() : event.hasInstalled()))) {
            waiting.remove().onAnswer.accept(event);
        }
    }

    private void call(ForwarderCall.Builder call, Consumer<ForwarderEvent> onAnswer) {
        if (connected) {
            waiting.add(new Call(call.hasOpen(), onAnswer));
            world.send(call.setSite(site).build());
        }
    }
}
