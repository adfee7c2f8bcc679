package tv.tiercast.relay.box;

import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.BoxAddress;
import tv.tiercast.protocol.relay.PlayPosition;
import tv.tiercast.relay.play.ProxyViewer;

/** How the relay reaches one home: by a port that is its alone, or through an access node. */
interface LineOutlet {
    /** What one home gets on one of the boxes' addresses. */
    interface Stream {
        @Nullable
        ProxyViewer viewer();

        /** As {@link Showing#setViewer}. */
        void setViewer(@Nullable ProxyViewer next);

        boolean showsSlate();

        /** What the next relay needs of it; null if that is nothing. */
        @Nullable
        PlayPosition position();

        void resume(PlayPosition position);

        void close();
    }

    /** The bridge's. */
    String port();

    RtpNumbers numbers();

    /** As {@link LinePorts#open}. */
    Stream open(BoxAddress address, IntSupplier lineKbps);

    /** Asks which groups are wanted. */
    void queryAll(int answerWithinMs, int igmpVersion);

    /** Asks whether anyone still wants this group. */
    void query(int group, int answerWithinMs, int igmpVersion);

    /** Call it ten times a second, after its homes have had their turn. */
    void tend(long nowMs);
}
