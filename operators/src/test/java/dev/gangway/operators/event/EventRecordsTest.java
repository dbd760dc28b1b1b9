package dev.gangway.operators.event;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.value.DecodedEvent;
import dev.gangway.operators.source.SourceJobs;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EventRecordsTest {
    /** The value is the bytes 10 to 210 of its array. */
    @ParameterizedTest
    @CsvSource({"10,10,16", "15,15,16", "137,137,16", "138,138,0", "194,194,0", "9,9,0", "10,11,0", "10,200,0"})
    void valueIsRestoredAndHasItsIdOnce(int idPosition, int hintedPosition, int omittedBytes) {
        byte[] array = new byte[300];
        new Random(1).nextBytes(array);
        DecodedEvent event = new DecodedEvent(SourceJobs.createJsonJob());
        event.getId().setBytes(array, idPosition, 16);
        event.setIdPosition(hintedPosition);
        event.setValue(array, 10, 200);

        ByteWriter record = new ByteWriter(0);
        EventRecords.encodeHeader(record, event, 0, 0);
        int valueOffset = record.getLength();
        EventRecords.appendValue(record, event);

        assertThat(record.getLength() - valueOffset).isEqualTo(1 + 200 - omittedBytes);
        int start = EventRecords.restoreValue(record.getArray(), 0, valueOffset);
        assertThat(Arrays.copyOfRange(record.getArray(), start, record.getLength()))
                .isEqualTo(Arrays.copyOfRange(array, 10, 210));
    }
}
