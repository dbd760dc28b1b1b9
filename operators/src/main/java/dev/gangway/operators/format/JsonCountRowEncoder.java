package dev.gangway.operators.format;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import dev.gangway.protocol.job.JobSpec;

/** An integer key is a JSON number, whether the input had {@code 42} or {@code "42"}. Any other key is a string. */
final class JsonCountRowEncoder implements CountRowEncoder {
    private final byte[] keyPrefix;
    private final byte[] windowEndPrefix = encodeFieldPrefix(',', "window_end");
    private final byte[][] countPrefixes;

    JsonCountRowEncoder(JobSpec.Window window) {
        keyPrefix = encodeFieldPrefix('{', window.keyField());
        countPrefixes = window.countFields().stream()
                .map(name -> encodeFieldPrefix(',', name))
                .toArray(byte[][]::new);
    }

    private static byte[] encodeFieldPrefix(char separator, String name) {
        ByteWriter prefix = new ByteWriter(32);
        prefix.writeByte(separator);
        prefix.writeByte('"');
        prefix.writeBytes(JsonStringEncoder.getInstance().quoteAsUTF8(name));
        prefix.writeByte('"');
        prefix.writeByte(':');
        return prefix.toByteArray();
    }

    @Override
    public boolean hasOnlyAvroIntegers() {
        return false;
    }

    @Override
    public void writeRow(Key key, long windowEnd, long[] counts, int countsOffset, ByteWriter row) {
        row.writeBytes(keyPrefix);
        if (key.isInteger()) {
            key.writeText(row);
        } else {
            writeString(key, row);
        }
        row.writeBytes(windowEndPrefix);
        row.writeDecimal(windowEnd);
        for (int index = 0; index < countPrefixes.length; index++) {
            row.writeBytes(countPrefixes[index]);
            row.writeDecimal(counts[countsOffset + index]);
        }
        row.writeByte('}');
    }

    private void writeString(Key key, ByteWriter row) {
        row.writeByte('"');
        int start = row.getLength();
        key.writeText(row);
        if (needsEscaping(row.getArray(), start, row.getLength())) {
            row.truncate(start);
            row.writeBytes(JsonStringEncoder.getInstance().quoteAsUTF8(key.formatText()));
        }
        row.writeByte('"');
    }

    private static boolean needsEscaping(byte[] text, int start, int end) {
        for (int index = start; index < end; index++) {
            int next = text[index] & 0xFF;
            if (next < ' ' || next == '"' || next == '\\') {
                return true;
            }
        }
        return false;
    }
}
