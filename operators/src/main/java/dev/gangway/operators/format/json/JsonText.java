package dev.gangway.operators.format.json;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import dev.gangway.operators.format.bytes.ByteSearch;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.value.Key;
import java.nio.charset.StandardCharsets;

/** The parts of the JSON rows. A generator would cost several times as much as the rest of an event. */
public final class JsonText {
    /** See {@link #isSafeInteger}. */
    public static final long MAX_SAFE_INTEGER = (1L << 53) - 1;

    private JsonText() {}

    /** Whether a JSON reader that keeps numbers as doubles distinguishes {@code value} from every other integer. */
    public static boolean isSafeInteger(long value) {
        return value >= -MAX_SAFE_INTEGER && value <= MAX_SAFE_INTEGER;
    }

    /** The separator, the quoted name and the colon. */
    public static byte[] encodeFieldPrefix(char separator, String name) {
        ByteWriter prefix = new ByteWriter(32);
        prefix.writeByte(separator);
        prefix.writeByte('"');
        prefix.writeBytes(escapeText(name));
        prefix.writeByte('"');
        prefix.writeByte(':');
        return prefix.toByteArray();
    }

    /** The UTF-8 content of a JSON string, without its quotes. */
    public static byte[] escapeText(String text) {
        return JsonStringEncoder.getInstance().quoteAsUTF8(text);
    }

    /** An integer key is a number, unless a reader of doubles would round it. Any other key is a string. */
    public static void writeKey(Key key, ByteWriter row) {
        if (key.isInteger() && isSafeInteger(key.getLong())) {
            key.writeText(row);
        } else {
            writeString(key, row);
        }
    }

    /** Writes the text form of {@code key} as a JSON string. */
    public static void writeString(Key key, ByteWriter row) {
        row.writeByte('"');
        int start = row.getLength();
        key.writeText(row);
        if (needsEscaping(row.getArray(), start, row.getLength())) {
            row.truncate(start);
            row.writeBytes(escapeText(key.formatText()));
        }
        row.writeByte('"');
    }

    /** Writes valid UTF-8 as a JSON string. */
    public static void writeString(byte[] text, int start, int end, ByteWriter row) {
        row.writeByte('"');
        if (needsEscaping(text, start, end)) {
            row.writeBytes(escapeText(new String(text, start, end - start, StandardCharsets.UTF_8)));
        } else {
            row.writeBytes(text, start, end - start);
        }
        row.writeByte('"');
    }

    private static boolean needsEscaping(byte[] text, int start, int end) {
        return ByteSearch.findJsonEscape(text, start, end) < end;
    }
}
