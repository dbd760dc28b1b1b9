package dev.gangway.operators.format.bytes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecordCursorTest {
    @Test
    void findsTheValueAfterFieldsOfEverySize() {
        for (int timestampBits = 0; timestampBits < 63; timestampBits++) {
            for (int offsetDelta : new int[] {0, 64, 8192, 1 << 20}) {
                for (int keyLength : new int[] {-1, 0, 1}) {
                    for (int valueLength : new int[] {-1, 0, 7, 63, 64, 8191, 8192}) {
                        byte[] record = encodeRecord(
                                1L << timestampBits, offsetDelta, keyLength, valueLength, Math.max(0, valueLength));
                        RecordCursor cursor = new RecordCursor().wrapRecords(record, 0, record.length);

                        cursor.validateRecordCount(1);
                        cursor.readNextRecord();

                        assertThat(cursor.getValueLength()).isEqualTo(valueLength);
                        assertThat(cursor.getValueOffset()).isEqualTo(record.length - 1 - Math.max(0, valueLength));
                    }
                }
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"22, truncated data", "200, truncated data", "-2, negative length", "-200, negative length"})
    void refusesValueLengthOutsideOfTheRecord(int valueLength, String expectedMessage) {
        byte[] record = encodeRecord(0, 0, -1, valueLength, 20);
        RecordCursor cursor = new RecordCursor().wrapRecords(record, 0, record.length);

        assertThatThrownBy(cursor::readNextRecord).hasMessage(expectedMessage);
    }

    private static byte[] encodeRecord(
            long timestampDelta, int offsetDelta, int keyLength, int declaredValueLength, int valueBytes) {
        ByteWriter body = new ByteWriter(0);
        body.writeByte(0);
        body.writeZigzag(timestampDelta);
        body.writeZigzag(offsetDelta);
        body.writeZigzag(keyLength);
        body.writeBytes(new byte[Math.max(0, keyLength)]);
        body.writeZigzag(declaredValueLength);
        body.writeBytes(new byte[valueBytes]);
        body.writeByte(0);
        ByteWriter record = new ByteWriter(0);
        record.writeZigzag(body.getLength());
        record.writeBytes(body.toByteArray());
        return record.toByteArray();
    }
}
