package dev.gangway.operators.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gangway.operators.format.encoder.RecordBatchWriter;
import dev.gangway.operators.format.value.Key;
import dev.gangway.protocol.log.RecordBatches;
import java.util.Arrays;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

class ChangelogReaderTest {
    private final ChangelogReader reader = new ChangelogReader();
    private byte[] batch;

    @Test
    void storedFormatIsStable() {
        writeChangelog();
        // The record's framing; version 1 with only even values; baseTime 1000; (+0, key 7); (+3, value 300, key 7); no
        // headers.
        assertThat(HexFormat.of().formatHex(batch, RecordBatches.HEADER_BYTES, batch.length))
                .isEqualTo("2e0000000122" + "41" + "e803000000000000" + "00010e" + "07ac02010e" + "00");
        reader.wrapBatch(batch, 0, batch.length, 1000);
        assertThat(reader.readNextEntry()).isTrue();
        assertThat(reader.getTime()).isEqualTo(1000);
        assertThat(reader.readNextEntry()).isTrue();
        assertThat(reader.getTime()).isEqualTo(1003);
        assertThat(reader.getValue()).isEqualTo(300);
        assertThat(reader.readNextEntry()).isFalse();
    }

    @Test
    void corruptBatchIsRefused() {
        writeChangelog();
        batch[batch.length - 2] ^= 1;
        assertThatThrownBy(() -> reader.wrapBatch(batch, 0, batch.length, 0)).hasMessageContaining("checksum");
    }

    @Test
    void repeatedBatchIsRefused() {
        writeChangelog();
        assertThatThrownBy(() -> reader.wrapBatch(batch, 0, batch.length, 1004)).hasMessageContaining("baseTime=1000");
    }

    @Test
    void unknownVersionIsRefused() {
        RecordBatchWriter writer = new RecordBatchWriter();
        writer.start(this::saveBatch, 0, 0);
        writer.appendRow(null, new byte[] {2}, 0, 1);
        writer.finishBatch();
        assertThatThrownBy(() -> reader.wrapBatch(batch, 0, batch.length, 0)).hasMessageContaining("formatVersion=2");
    }

    private void writeChangelog() {
        Key key = new Key().setLong(7);
        ChangelogWriter writer = new ChangelogWriter();
        writer.start(this::saveBatch, 0);
        writer.appendEntry(1000, 0, key.getBytes(), 0, key.getLength());
        writer.appendEntry(1003, 300, key.getBytes(), 0, key.getLength());
        writer.finishBatch();
    }

    private void saveBatch(int partition, byte[] array, int offset, int length) {
        batch = Arrays.copyOfRange(array, offset, offset + length);
    }
}
