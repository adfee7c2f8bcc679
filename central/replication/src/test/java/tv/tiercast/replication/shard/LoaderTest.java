package tv.tiercast.replication.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import tv.tiercast.replication.ShardMachine;

class LoaderTest implements ShardMachine {
    private static final ByteString LARGE = ByteString.copyFrom(new byte[1 << 20]);

    private final Queue<Runnable> turns = new ArrayDeque<>();
    private final Loader loader = new Loader(turns::add, () -> {});
    private long added;
    private long applied;

    @Test
    void itGainsOnAShardThatCommitsSeveralTurnsWorthInEachTurn() {
        commit(60);
        for (int turn = 0; turn < 60 && loader.isBehind(); turn++) {
            commit(4);
            turns.remove().run();
        }
        assertThat(applied).isEqualTo(added);
    }

    @Test
    void aBacklogIsAppliedInPartButKeptWithinItsBound() {
        commit(200);
        assertThat(added - applied).isBetween(60L, 64L);
    }

    private void commit(int entries) {
        for (int i = 0; i < entries; i++) {
            loader.add(++added, LARGE);
        }
        loader.proceed(this);
    }

    @Override
    public void apply(long index, ByteString entry) {
        assertThat(index).isEqualTo(++applied);
    }

    @Override
    public List<Supplier<ByteString>> capture() {
        return List.of();
    }

    @Override
    public List<Runnable> restore(List<ByteString> chunks) {
        return List.of();
    }

    @Override
    public void onRoleChange() {}

    @Override
    public void onRemoved() {}
}
