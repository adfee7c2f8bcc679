package tv.tiercast.agent.web;

import io.netty.channel.Channel;
import tv.tiercast.runtime.ConnectionPool;
import tv.tiercast.runtime.real.Lobby;

/** Bounds a process's web connections: in its lobby until they show a genuine ticket, and then by viewer. */
@SuppressWarnings("FutureReturnValueIgnored") // nothing follows from a close
final class WebConnections {
    private static final int CONNECTIONS_PER_PORT = 50_000;

    private final Lobby lobby;
    private final ConnectionPool<Channel> byViewer;

    WebConnections(Lobby lobby, int ports) {
        this.lobby = lobby;
        this.byViewer = new ConnectionPool<>(Lobby.shareOfFiles(0.8, ports * CONNECTIONS_PER_PORT), Channel::close);
    }

    void onOpened(Channel channel) {
        lobby.enter(channel);
    }

    /** Any thread may call it. */
    void onTicket(Channel channel, long viewer) {
        if (lobby.leave(channel)) {
            byViewer.add(channel, viewer);
            channel.closeFuture().addListener(closed -> byViewer.remove(channel));
        }
    }
}
