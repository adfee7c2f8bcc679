package tv.tiercast.lab.audience;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AudienceNewsTest {
    private final AudienceNews news = new AudienceNews();

    @Test
    void aBacklogIsDrainingOnlyWhileItShrinks() {
        hear(1_000, 30);
        assertThat(news.draining()).isFalse();
        hear(900, 10);
        assertThat(news.draining()).isTrue();
        hear(900, 11);
        assertThat(news.draining()).isFalse();
    }

    private void hear(long pending, int seconds) {
        for (long ms = 0; ms < seconds * 1_000L; ms += AudienceCoordinator.PROGRESS_EVERY_MS) {
            news.onProgress(new AudienceProgress(0, 0, pending, 0, 0, 0, 0, 0));
        }
    }
}
