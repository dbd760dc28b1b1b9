package dev.gangway.operators.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gangway.operators.BatchSink;
import dev.gangway.operators.format.encoder.RecordBatchWriter;
import dev.gangway.operators.format.value.Key;
import dev.gangway.protocol.log.RecordBatches;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ChangelogReaderTest {
    private final ChangelogReader reader = new ChangelogReader();
    private byte[] batch;

    @Test
    void storedFormatIsStable() {
        writeChangelog();
        // Version 3 with only even values; the last run, at the base time; (+0, key 7); (+3, value 300, key 7).
        assertThat(HexFormat.of().formatHex(batch, RecordBatches.HEADER_BYTES, batch.length))
                .isEqualTo("43" + "0000" + "00010e" + "07ac02010e");
        reader.wrapBatch(batch, 0, batch.length, 1000);
        assertThat(reader.readNextEntry()).isTrue();
        assertThat(reader.getTime()).isEqualTo(1000);
        assertThat(reader.readNextEntry()).isTrue();
        assertThat(reader.getTime()).isEqualTo(1003);
        assertThat(reader.getValue()).isEqualTo(300);
        assertThat(reader.readNextEntry()).isFalse();
    }

    @Test
    void joinedBatchHasTheEntriesAndTheCommonFlags() {
        List<byte[]> batches = new ArrayList<>();
        ChangelogWriter writer = new ChangelogWriter();
        writer.start(BatchSink.collectInto(batches), 0);
        List<Long> times =
                LongStream.range(0, 300).map(index -> 7 * index - 500).boxed().toList();
        for (long time : times) {
            Key key = new Key().setLong(time);
            writer.appendEntry(time, time == 200 ? 1 : 0, key.getBytes(), 0, key.getLength());
            if (time % 50 == 0 || time == -500) {
                writer.finishBatch();
            }
        }
        writer.finishBatch();

        List<byte[]> joined = ChangelogBatches.joinBatches(batches);
        assertThat(batches).hasSizeGreaterThan(2);
        assertThat(joined).hasSize(1);
        assertThat(readTimes(joined.get(0))).isEqualTo(times);
        assertThat(reader.hasOnlyEvenValues()).isFalse();
        assertThat(reader.getTimestamp()).isEqualTo(times.get(299) + 1);
        assertThat(readTimes(
                        ChangelogBatches.sliceBatch(joined.get(0), -493, 207).get(0)))
                .isEqualTo(times.subList(1, 101));
    }

    private List<Long> readTimes(byte[] source) {
        List<Long> times = new ArrayList<>();
        for (reader.wrapBatch(source, 0, source.length, Long.MIN_VALUE); reader.readNextEntry(); ) {
            assertThat(new Key().setEncoded(source, reader.getKeyOffset()).getLong())
                    .isEqualTo(reader.getTime());
            times.add(reader.getTime());
        }
        return times;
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
