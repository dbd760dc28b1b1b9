package dev.gangway.bridge;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;

class ExportSequencesTest {
    @Test
    void searchForALostPositionSkipsTheRowsOfOtherTasks() {
        ExportSequences sequences = new ExportSequences("rows");
        var row = new ConsumerRecord<>("target", 0, 0, new byte[0], new byte[0]);
        assertThat(sequences.isNumberedBy(BridgeTask.WHOLE_TOPIC, 4, row)).isFalse();

        row.headers().add(sequences.formatHeader(3, 17));

        assertThat(sequences.isNumberedBy(new BridgeTask(1, 2, false), 4, row)).isTrue();
        assertThat(sequences.isNumberedBy(new BridgeTask(0, 2, false), 4, row)).isFalse();
    }
}
