package dev.gangway.localrun;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.gangway.operators.format.bytes.ByteSearch;
import dev.gangway.operators.format.bytes.ByteWriter;
import java.util.Arrays;

/** Copies the tokens of a valid JSON object as they are written, without the whitespace between them. */
final class JsonRowFormatter implements RowFormatter {
    private static final byte[] TOPIC_NAME = "\"topic\"".getBytes(UTF_8);
    private static final byte[] RENAMED_TOPIC_NAME = ('"' + RENAMED_TOPIC_FIELD + '"').getBytes(UTF_8);

    private final byte[] prefix;

    /** {@code prefix} has the opening brace and the first member. */
    JsonRowFormatter(byte[] prefix) {
        this.prefix = prefix;
    }

    @Override
    public void writeRow(byte[] value, int offset, int length, ByteWriter output) {
        output.writeBytes(prefix);
        output.writeByte(',');
        int end = offset + length;
        // A byte order mark may precede the brace.
        int copiedUntil = ByteSearch.findCharacter(value, offset, end, '{') + 1;
        int depth = 0;
        boolean expectsName = true;
        for (int position = copiedUntil; position < end; position++) {
            byte next = value[position];
            if (next == '"') {
                int start = position;
                position = findClosingQuote(value, start + 1, end);
                if (expectsName
                        && position + 1 - start == TOPIC_NAME.length
                        && Arrays.equals(value, start, position + 1, TOPIC_NAME, 0, TOPIC_NAME.length)) {
                    output.writeBytes(value, copiedUntil, start - copiedUntil);
                    output.writeBytes(RENAMED_TOPIC_NAME);
                    copiedUntil = position + 1;
                }
                expectsName = false;
            } else if (next <= ' ') {
                output.writeBytes(value, copiedUntil, position - copiedUntil);
                copiedUntil = position + 1;
            } else if (next == ',') {
                expectsName = depth == 0;
            } else if (next == '{' || next == '[') {
                depth++;
            } else if (next == '}' || next == ']') {
                depth--;
            }
        }
        output.writeBytes(value, copiedUntil, end - copiedUntil);
    }

    private static int findClosingQuote(byte[] value, int start, int end) {
        int position = ByteSearch.findJsonEscape(value, start, end);
        while (value[position] == '\\') {
            position = ByteSearch.findJsonEscape(value, position + 2, end);
        }
        return position;
    }
}
