package tv.tiercast.forwarder;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.protocol.forwarder.ForwarderEvent;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.Link;
import tv.tiercast.runtime.Loop;

class ForwarderOutboxTest {
    private final ForwarderOutbox outbox = new ForwarderOutbox(() -> 0);
    private final List<Link> frames = new ArrayList<>();
    private final Link owner = new Recorded();
    private final Link standby = new Recorded();

    ForwarderOutboxTest() {
        for (int site = 0; site < 2; site++) {
            outbox.add(owner, ForwarderEvent.newBuilder().setSite(site));
            outbox.add(standby, ForwarderEvent.newBuilder().setSite(site));
            outbox.putAhead(standby);
        }
    }

    @Test
    void aStandbysCopiesLeaveInOneFrameBeforeTheOwnersAnswers() {
        outbox.sendNow(owner);

        assertThat(frames).containsExactly(standby, owner);
    }

    @Test
    void theyAlsoDoIfTheLastCutWasRefused() {
        outbox.flush();

        assertThat(frames).containsExactly(standby, owner);
    }

    private final class Recorded implements Link {
        @Override
        public void send(byte[] frame) {
            frames.add(this);
        }

        @Override
        public long queuedBytes() {
            return 0;
        }

        @Override
        public Identity peer() {
            throw new UnsupportedOperationException();
        }

        @Override
        public Loop loop() {
            throw new UnsupportedOperationException();
        }

        @Override
        public void close() {}
    }
}
