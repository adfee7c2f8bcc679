package tv.tiercast.lab.fleet;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.OperationFailedException;

/**
 * A block of loopback ports for one run. The run holds the block's first port, so another run takes
 * another block. Blocks lie below the range from which the system picks ports, so a node that restarts
 * finds its own still free.
 */
public final class Ports implements AutoCloseable {
    private static final int FIRST = 10_000;
    private static final int BLOCK = 250;
    private static final int BLOCKS = 24;
    private static final InetAddress LOOPBACK = Address.loopback(0).resolve().getAddress();

    private final ServerSocket claim;
    private int next;

    private Ports(ServerSocket claim) {
        this.claim = claim;
        this.next = claim.getLocalPort() + 1;
    }

    public static Ports claim() {
        int start = ThreadLocalRandom.current().nextInt(BLOCKS);
        IOException failure = new IOException("no block tried");
        for (int i = 0; i < BLOCKS; i++) {
            try {
                return new Ports(new ServerSocket(FIRST + (start + i) % BLOCKS * BLOCK, 1, LOOPBACK));
            } catch (IOException taken) {
                failure = taken;
            }
        }
        throw new OperationFailedException("no block of loopback ports is free: " + failure.getMessage(), failure);
    }

    /** A port that is free for both TCP and UDP. */
    public Address take() {
        while (next < claim.getLocalPort() + BLOCK) {
            int port = next++;
            if (isFree(port)) {
                return Address.loopback(port);
            }
        }
        throw new OperationFailedException("this run needs more than " + BLOCK + " ports");
    }

    private static boolean isFree(int port) {
        try {
            new ServerSocket(port, 1, LOOPBACK).close();
            new DatagramSocket(port, LOOPBACK).close();
            return true;
        } catch (IOException taken) {
            return false;
        }
    }

    @Override
    public void close() {
        try {
            claim.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
