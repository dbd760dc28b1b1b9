package dev.gangway.operators.format.encoder;

import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.json.JsonText;
import dev.gangway.operators.format.value.Key;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.RowLayout;

/** An integer key is a JSON number, whether the input had {@code 42} or {@code "42"}. Any other key is a string, and so is an integer that a double would round. */
final class JsonCountRowEncoder implements CountRowEncoder {
    private final byte[] keyPrefix;
    private final byte[] windowEndPrefix = JsonText.encodeFieldPrefix(',', RowLayout.WINDOW_END);
    private final byte[][] countPrefixes;

    JsonCountRowEncoder(JobSpec.Window window) {
        keyPrefix = JsonText.encodeFieldPrefix('{', window.keyField());
        countPrefixes = window.countFields().stream()
                .map(name -> JsonText.encodeFieldPrefix(',', name))
                .toArray(byte[][]::new);
    }

    @Override
    public boolean hasOnlyAvroIntegers() {
        return false;
    }

    @Override
    public void writeRow(Key key, long windowEnd, long[] counts, int countsOffset, ByteWriter row) {
        row.writeBytes(keyPrefix);
        JsonText.writeKey(key, row);
        row.writeBytes(windowEndPrefix);
        row.writeDecimal(windowEnd);
        for (int index = 0; index < countPrefixes.length; index++) {
            row.writeBytes(countPrefixes[index]);
            row.writeDecimal(counts[countsOffset + index]);
        }
        row.writeByte('}');
    }
}
