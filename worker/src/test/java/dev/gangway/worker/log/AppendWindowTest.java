package dev.gangway.worker.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.cluster.TopicKind;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AppendWindowTest {
    private static final int REQUEST_BYTES = 16 << 10;
    private static final TopicInfo TOPIC = new TopicInfo(
            1, "rows", TopicKind.OUTPUT, 512, IntStream.range(0, 16).boxed().toList(), 0, 0);

    private final AppendWindow window = new AppendWindow();

    @Test
    void windowGrowsWhileTheShardIsQuickAndReturnsToTheMembersShare() {
        for (int partition : new int[] {0, 1, 2, 3, 0}) {
            window.addPartition(TOPIC, partition);
        }
        long shareBytes = (8 << 20) / 8;
        assertThat(window.getSizeBytes()).isEqualTo(shareBytes);

        exchangeRequests(1_000, 10);
        assertThat(window.getSizeBytes()).isGreaterThan(4 * shareBytes);

        exchangeRequests(1_000, 200);
        assertThat(window.getSizeBytes()).isEqualTo(shareBytes);
    }

    @Test
    void windowThatIsNotFullDoesNotGrow() {
        window.addPartition(TOPIC, 0);
        long sizeBytes = window.getSizeBytes();
        window.recordRequest(REQUEST_BYTES);
        window.recordAnswer(REQUEST_BYTES, 1);
        assertThat(window.getSizeBytes()).isEqualTo(sizeBytes);
    }

    /** The member always has more to send. */
    private void exchangeRequests(int answerCount, long roundTripMs) {
        for (int count = 0; count < answerCount; count++) {
            while (window.isOpen()) {
                window.recordRequest(REQUEST_BYTES);
            }
            window.recordAnswer(REQUEST_BYTES, TimeUnit.MILLISECONDS.toNanos(roundTripMs));
        }
    }
}
