package tv.tiercast.forwarder.linux;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

class NetlinkTest {
    private static final int LINK = 16;
    private static final int DONE = 3;
    private static final int INTERRUPTED = 0x10;
    private static final int EMSGSIZE = 90;

    private record Message(int type, int flags, int value) {}

    private final List<Integer> answers = new ArrayList<>();
    private final List<Integer> requestBytes = new ArrayList<>();

    @Test
    void anInterruptedDumpIsAskedForAgainAndOnlyTheWholeOneCounts() {
        int errno = dump(attempt -> attempt == 1
                ? List.of(new Message(LINK, 0, 1), new Message(LINK, INTERRUPTED, 3), new Message(DONE, 0, 0))
                : List.of(new Message(LINK, 0, 1), new Message(LINK, 0, 2), new Message(DONE, 0, 0)));

        assertThat(errno).isZero();
        assertThat(answers).containsExactly(1, 2);
        assertThat(requestBytes).containsExactly(20, 20);
    }

    @Test
    void aDumpThatIsAlwaysInterruptedFails() {
        assertThat(dump(attempt -> List.of(new Message(DONE, INTERRUPTED, 0)))).isEqualTo(Netlink.EINTR);
    }

    @Test
    void anErrorAtTheEndOfADumpIsReported() {
        assertThat(dump(attempt -> List.of(new Message(LINK, 0, 1), new Message(DONE, 0, -EMSGSIZE))))
                .isEqualTo(EMSGSIZE);
    }

    private int dump(IntFunction<List<Message>> replies) {
        Queue<Message> waiting = new ArrayDeque<>();
        Netlink netlink = new Netlink(new Netlink.Peer() {
            @Override
            public void send(ByteBuffer requests) {
                requestBytes.add(requests.flip().limit());
                waiting.addAll(replies.apply(requestBytes.size()));
            }

            @Override
            public boolean receive(ByteBuffer into) {
                Message next = waiting.poll();
                if (next != null) {
                    into.clear().putInt(20).putShort((short) next.type).putShort((short) next.flags);
                    into.putLong(0).putInt(next.value).flip();
                }
                return next != null;
            }

            @Override
            public void close() {}
        });
        netlink.request(LINK + 2, Netlink.DUMP).putInt(0);
        return netlink.send(answer -> answers.add(answer.getInt(0)));
    }
}
