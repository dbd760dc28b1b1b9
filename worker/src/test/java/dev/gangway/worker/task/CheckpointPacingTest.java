package dev.gangway.worker.task;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.cluster.SourceCheckpoint;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CheckpointPacingTest {
    @ParameterizedTest
    @CsvSource({"100, 2", "15000, 32", "60000, 128"})
    void everyCommitOf600PartitionsIsSmallAndEachCheckpointIsRenewed(int stateBytes, int maxIntervalEpochs) {
        byte[] state = new byte[stateBytes];
        List<SourceCheckpoint> checkpoints = IntStream.range(0, 600)
                .mapToObj(partition -> new SourceCheckpoint(partition, 0, state))
                .toList();
        List<Long> epochs =
                LongStream.range(1_000, 1_000 + maxIntervalEpochs).boxed().toList();

        assertThat(epochs)
                .allMatch(epoch -> checkpoints.stream()
                                        .filter(checkpoint -> SourceTask.isCheckpointDue(checkpoint, epoch))
                                        .count()
                                * stateBytes
                        < 350_000);
        assertThat(checkpoints)
                .allMatch(
                        checkpoint -> epochs.stream().anyMatch(epoch -> SourceTask.isCheckpointDue(checkpoint, epoch)));
    }
}
