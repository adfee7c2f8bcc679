package tv.tiercast.client.receive;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PlayerPipeTest {
    @Test
    void aPausedPlayerBlocksNobodyAndCostsBoundedMemory() {
        CompletableFuture<Void> resumed = new CompletableFuture<>();
        ByteArrayOutputStream player = new ByteArrayOutputStream() {
            @Override
            public synchronized void write(byte[] bytes, int from, int length) {
                resumed.join();
                super.write(bytes, from, length);
            }
        };
        PlayerPipe pipe = new PlayerPipe(player);

        for (int i = 0; i < 20; i++) {
            pipe.accept(new byte[1 << 20]);
        }
        resumed.complete(null);
        pipe.finish();
        pipe.stopped().join();

        assertThat(player.size()).isEqualTo(PlayerPipe.MAX_WAITING_BYTES);
        assertThat(pipe.droppedBytes()).isEqualTo(4 << 20);
    }
}
