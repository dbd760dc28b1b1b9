package dev.gangway.operators.format.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import dev.gangway.operators.format.bytes.ByteSearch;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.value.FieldValue;
import dev.gangway.operators.format.value.Key;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The parts of the JSON rows. A generator would cost several times as much as the rest of an event. */
public final class JsonText {
    /** See {@link #isSafeInteger}. */
    public static final long MAX_SAFE_INTEGER = (1L << 53) - 1;

    private static final JsonFactory JSON = new JsonFactory();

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

    /** The UTF-8 content of a validated string, or null if it has an unpaired surrogate, which UTF-8 cannot encode. */
    public static byte @Nullable [] unescapeString(byte[] text, int start, int end) {
        try (JsonParser parser = JSON.createParser(text, start - 1, end - start + 2)) {
            parser.nextToken();
            ByteBuffer content = StandardCharsets.UTF_8.newEncoder().encode(CharBuffer.wrap(parser.getText()));
            byte[] bytes = new byte[content.remaining()];
            content.get(bytes);
            return bytes;
        } catch (IOException e) {
            return null;
        }
    }

    /** Decodes a validated number, boolean or string, which has no unpaired surrogate. */
    public static void readScalar(byte[] text, int start, int end, FieldValue value) {
        if (text[start] == 't' || text[start] == 'f') {
            value.setString(text, start, end);
        } else if (text[start] != '"') {
            value.setNumberText(text, start, end);
        } else if (!needsEscaping(text, start + 1, end - 1)) {
            value.setString(text, start + 1, end - 1);
        } else {
            byte[] content = Objects.requireNonNull(unescapeString(text, start + 1, end - 1));
            value.setString(content, 0, content.length);
        }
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
