package tv.tiercast.api.server;

import java.util.function.Consumer;
import tv.tiercast.runtime.ConnectionPool;

/**
 * Bounds the API's connections in three pools: those that have shown a token, those from an address that has shown one before,
 * and strangers'. A flood turns over only its own pool. Any thread may call it.
 */
final class ApiConnections<C> {
    static final int POOLS = 3;

    private final ConnectionPool<C> proven;
    private final ConnectionPool<C> familiar;
    private final ConnectionPool<C> strangers;

    /** By token, so that one which is used from ever more addresses has only its own forgotten. */
    private final ConnectionPool<Object> addresses;

    ApiConnections(int mostInEach, Consumer<C> close) {
        proven = new ConnectionPool<>(mostInEach, close);
        familiar = new ConnectionPool<>(mostInEach, close);
        strangers = new ConnectionPool<>(mostInEach, close);
        addresses = new ConnectionPool<>(mostInEach, forgotten -> {});
    }

    void onOpened(C connection, Object address) {
        (addresses.contains(address) ? familiar : strangers).add(connection, address);
    }

    void onToken(C connection, Object address, String token) {
        strangers.remove(connection);
        familiar.remove(connection);
        proven.add(connection, token);
        addresses.add(address, token);
    }

    void onClosed(C connection) {
        strangers.remove(connection);
        familiar.remove(connection);
        proven.remove(connection);
    }
}
