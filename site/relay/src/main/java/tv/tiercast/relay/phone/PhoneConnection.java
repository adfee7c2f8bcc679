package tv.tiercast.relay.phone;

import com.google.protobuf.ByteString;

/** One TCP connection of a phone. No call blocks, and any does nothing once it has closed. */
public interface PhoneConnection {
    int TOO_MANY_REQUESTS = 429;

    /** The caller's IP address. */
    String host();

    /** It has shown a genuine ticket. The gauge learns how its writes fare from now on. */
    void belongTo(TcpGauge gauge);

    void answer(String type, ByteString body);

    void refuse(int status, String why);

    /** Redirects the call to itself, and closes. Only a player that still waits for the answer makes it again. */
    void askAgain();

    /** Its last call was sent no sooner than this. */
    long idleSinceNanos();

    /** When its last call came, on the same clock. */
    long calledNanos();

    /** Whether its last call was a HEAD. Kodi asks so before it plays, which must not end the viewer's stream. */
    boolean wantsOnlyHead();

    /** Adds to a transport stream, which is an answer that never ends. */
    void stream(ByteString burst);

    /** How many bursts the kernel has not yet taken. */
    int backlog();

    /** Whether the phone has acknowledged more bytes since this was last asked. */
    boolean hasTakenMore();

    boolean isOpen();

    void close();
}
