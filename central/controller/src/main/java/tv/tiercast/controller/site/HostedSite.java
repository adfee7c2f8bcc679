package tv.tiercast.controller.site;

import tv.tiercast.controller.operator.SiteView;
import tv.tiercast.controller.wire.Declare;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.protocol.site.ToSite;

/** One site on one replica, as its shard sees it. */
public interface HostedSite extends SiteView {
    int id();

    /** Takes a message from an agent, which may or may not be the owner. */
    void onMessage(MessageOrigin origin, FromSite message, boolean withStates);

    /** Takes a question that the leader has for the owner. */
    void onPassBack(ToSite message);

    void onDeclaration(int caller, long call, Declare.Item item);

    /** Called several times a second, and when this replica starts to lead. */
    void tick();

    /** Sends its agents what they lack. */
    void push();

    /** Whether viewers wait for the leader to commit a cut. */
    boolean awaitsCut();

    boolean isConnected();

    default int waitingRequests() {
        return 0;
    }
}
