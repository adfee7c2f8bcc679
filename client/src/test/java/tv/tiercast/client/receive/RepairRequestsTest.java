package tv.tiercast.client.receive;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import tv.tiercast.protocol.ts.Retransmissions;
import tv.tiercast.protocol.ts.RtcpFeedback;

class RepairRequestsTest {
    private static final int FIRST_NUMBER = 65_400;
    private static final long ROUND_TRIP_MS = 20;

    private final List<Broadcast.Datagram> sent = Broadcast.lettered('H', 0).datagrams();
    private final PriorityQueue<Broadcast.Datagram> line =
            new PriorityQueue<>(Comparator.comparingLong(Broadcast.Datagram::atMs));
    private final Demuxer demuxer = new Demuxer(0);
    private final RepairRequests requests = new RepairRequests(demuxer, 1, this::onRequest);
    private final List<Long> askedAtMs = new ArrayList<>();
    private IntPredicate answers = request -> true;
    private long nowMs;

    @Test
    void whatIsLostComesAgainAndCountsAsRepaired() {
        answers = request -> request % 3 > 0;
        play(index -> index % 50 < 48);

        assertThat(wholePictures()).isEqualTo(199);
        assertThat(demuxer.meter.take(nowMs).lossPpm()).isZero();
        assertThat(demuxer.meter.recent(nowMs).afterRepairPpm()).isZero();
        assertThat(demuxer.meter.recent(nowMs).beforeRepairPpm()).isBetween(38_000, 42_000);
    }

    @Test
    void aSiteWithoutARelayIsSoonLeftAloneAndItsLossCounts() {
        answers = request -> false;
        play(index -> index % 5 < 4);

        List<Long> late = askedAtMs.stream().filter(atMs -> atMs > 2_000).toList();
        assertThat(late).containsExactly(late.get(0), late.get(0) + 1_000, late.get(0) + 2_000);
        assertThat(demuxer.meter.take(nowMs).lossPpm()).isBetween(185_000, 200_000);
    }

    @Test
    void repairsBeginAgainWithTheFirstAnswer() {
        answers = request -> nowMs > 2_000;
        runUntil(3_500, index -> index % 5 < 4);
        demuxer.meter.take(nowMs);
        runUntil(4_800, index -> index % 5 < 4);

        assertThat(demuxer.meter.take(nowMs).lossPpm()).isZero();
    }

    @Test
    void anotherScreensRepairsAndGarbageLeaveTheStreamAlone() {
        Random random = new Random(1);
        for (int index = 0; index < sent.size(); index++) {
            byte[] repair = repairOf(index);
            ByteBuffer.wrap(repair).putShort(12, (short) random.nextInt());
            line.add(new Broadcast.Datagram(index * 10L + 5, repair));
        }
        play(index -> true);
        assertThat(wholePictures()).isEqualTo(199);
        assertThat(askedAtMs).isEmpty();

        for (int trial = 0; trial < 50_000; trial++) {
            byte[] whole = trial % 2 == 0 ? repairOf(trial % 400) : inRtp(trial % 400);
            byte[] mutant = Arrays.copyOf(whole, trial % 5 == 0 ? random.nextInt(whole.length) + 1 : whole.length);
            mutant[random.nextInt(Math.min(16, mutant.length))] = (byte) random.nextInt();
            answers = request -> false;
            requests.onDatagram(mutant, mutant.length, nowMs);
            requests.ask(nowMs++);
        }
    }

    private void play(IntPredicate arrives) {
        runUntil(sent.size() * 10L + 1_000, index -> index < 20 || index > sent.size() - 10 || arrives.test(index));
    }

    /** One datagram is sent every 10 ms. */
    private void runUntil(long endMs, IntPredicate arrives) {
        for (; nowMs < endMs; nowMs++) {
            int index = (int) (nowMs / 10);
            if (nowMs % 10 == 0 && index < sent.size() && (index < 20 || arrives.test(index))) {
                line.add(new Broadcast.Datagram(nowMs, inRtp(index)));
            }
            while (!line.isEmpty() && line.peek().atMs() <= nowMs) {
                byte[] data = line.remove().bytes();
                requests.onDatagram(data, data.length, nowMs);
            }
            requests.ask(nowMs);
        }
    }

    private void onRequest(ByteBuffer request) {
        RtcpFeedback.Nack nack = RtcpFeedback.parse(request).nacks().get(0);
        if (answers.test(askedAtMs.size())) {
            assertThat(nack.stream()).isEqualTo(9);
            nack.numbers()
                    .forEach(number -> line.add(
                            new Broadcast.Datagram(nowMs + ROUND_TRIP_MS, repairOf((number - FIRST_NUMBER) & 0xFFFF))));
        }
        askedAtMs.add(nowMs);
    }

    private byte[] inRtp(int index) {
        byte[] payload = sent.get(index).bytes();
        return ByteBuffer.allocate(12 + payload.length)
                .putShort((short) 0x8021)
                .putShort((short) (FIRST_NUMBER + index))
                .putLong(9)
                .put(payload)
                .array();
    }

    private byte[] repairOf(int index) {
        byte[] original = inRtp(index);
        ByteBuffer repair = ByteBuffer.allocate(original.length + Retransmissions.ADDED_BYTES);
        Retransmissions.wrap(original, original.length, 5, index, repair);
        return repair.array();
    }

    private long wholePictures() {
        return demuxer.pieces.stream()
                .filter(piece -> piece instanceof MediaFrame frame && frame.bytes.length == 3_000)
                .count();
    }
}
