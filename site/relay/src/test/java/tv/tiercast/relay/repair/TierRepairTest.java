package tv.tiercast.relay.repair;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tv.tiercast.protocol.GroupAddress;
import tv.tiercast.protocol.ts.RtcpFeedback.Nack;

class TierRepairTest implements TierRepair.Lines {
    private static final GroupAddress GROUP = new GroupAddress(0xE801_0101_138CL, 77);

    private final Set<Map.Entry<Integer, GroupAddress>> held = new HashSet<>();
    private final Map<Integer, RecordedOutlet> outlets = new HashMap<>();
    private final TierRepair repair = new TierRepair(this, () -> 5);

    @Test
    void onlyALineThatHoldsTheGroupGetsIt() {
        held.add(Map.entry(1, GROUP));
        held.add(Map.entry(2, new GroupAddress(GROUP.packed(), 0)));
        held.add(Map.entry(3, new GroupAddress(GROUP.packed(), 78)));
        arrive(10);
        IntStream.rangeClosed(1, 4).forEach(line -> ask(line, List.of(3, 99)));
        held.remove(Map.entry(1, GROUP));
        ask(1, List.of(4));

        assertThat(outlets)
                .containsOnlyKeys(1, 2)
                .allSatisfy((line, outlet) -> assertThat(outlet.numbers).containsExactly(3));
    }

    @Test
    void oneLinesGreedLeavesAnothersRepairsAlone() {
        held.addAll(List.of(Map.entry(1, GROUP), Map.entry(2, GROUP)));
        arrive(300);
        ask(1, IntStream.range(0, 300).boxed().toList());
        ask(2, List.of(7));

        assertThat(outlets.get(1).numbers).hasSize(50);
        assertThat(outlets.get(2).numbers).containsExactly(7);
    }

    @Test
    void aSiteWhoseClientsDoNotAskKeepsNothing() {
        held.add(Map.entry(1, GROUP));
        assertThat(repair.isWanted()).isFalse();
        ask(1, List.of(1));
        assertThat(repair.isWanted()).isTrue();
        arrive(10);
        ask(1, List.of(1));
        repair.tend(3_600_000);

        assertThat(repair.isWanted()).isFalse();
        assertThat(outlets.get(1).closed).isTrue();
    }

    private void arrive(int count) {
        for (int number = 0; number < count; number++) {
            repair.onDatagram(
                    GROUP.packed(),
                    GROUP.source(),
                    RecordedOutlet.datagram(number).array(),
                    RecordedOutlet.BYTES,
                    0);
        }
    }

    private void ask(int line, List<Integer> numbers) {
        repair.onNack(line, GROUP.packed(), new Nack(9, numbers), 0);
    }

    @Override
    public boolean holds(int line, GroupAddress group) {
        return held.contains(Map.entry(line, group));
    }

    @Override
    public RepairOutlet open(int line, GroupAddress group) {
        assertThat(group).isEqualTo(GROUP);
        return outlets.computeIfAbsent(line, first -> new RecordedOutlet());
    }

    @Override
    public LineRepairs repairsOf(int line) {
        return new LineRepairs();
    }
}
