package tv.tiercast.relay.phone;

/** The form in which a phone gets one channel. */
interface PhoneOutlet extends Segmenter.Listener {
    /** For a stream whose connection has gone with the last relay. */
    PhoneOutlet UNREAD = new PhoneOutlet() {
        @Override
        public void append(byte[] packets, int at, int length) {}

        @Override
        public void endSegment(long durationMs, boolean timesJump) {}

        @Override
        public void sendDue(long nowMs) {}

        @Override
        public boolean isRead() {
            return false;
        }

        @Override
        public void end(int status, String why) {}
    };

    /** Called every 16 ms or so, after what was due has been appended. */
    void sendDue(long nowMs);

    /** Whether a connection waits for more of it. */
    boolean isRead();

    /** A call that has no answer yet gets this one, and a stream is closed. */
    void end(int status, String why);
}
