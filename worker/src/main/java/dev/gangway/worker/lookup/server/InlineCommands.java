package dev.gangway.worker.lookup.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import java.io.ByteArrayOutputStream;
import java.net.ProtocolException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/** Splits an inline command at whitespace, with Redis's rules for quotes and escapes. */
final class InlineCommands {
    private static final String ESCAPE_LETTERS = "nrtba";
    private static final String ESCAPED_CHARACTERS = "\n\r\t\b\007";
    private static final String WHITESPACE = " \t\r\f\013";

    private InlineCommands() {}

    /** {@code input} has one line, without its line feed. */
    static List<byte[]> splitArguments(ByteBuf input) throws ProtocolException {
        String line = input.toString(ISO_8859_1);
        List<byte[]> arguments = new ArrayList<>();
        for (int index = 0; index < line.length(); index++) {
            if (!isSeparator(line, index)) {
                ByteArrayOutputStream argument = new ByteArrayOutputStream();
                while (!isSeparator(line, index)) {
                    char character = line.charAt(index++);
                    if (character == '"' || character == '\'') {
                        index = readQuoted(line, index, character, argument);
                    } else {
                        argument.write(character);
                    }
                }
                arguments.add(argument.toByteArray());
            }
        }
        return arguments;
    }

    private static boolean isSeparator(String line, int index) {
        return index == line.length() || WHITESPACE.indexOf(line.charAt(index)) >= 0;
    }

    /** Returns the index after the closing quote, which must end the argument. */
    private static int readQuoted(String line, int startIndex, char quote, ByteArrayOutputStream argument)
            throws ProtocolException {
        int index = startIndex;
        while (index < line.length() && line.charAt(index) != quote) {
            if (quote == '"' && isHexEscape(line, index)) {
                argument.write(HexFormat.fromHexDigits(line, index + 2, index + 4));
                index += 4;
            } else if (line.charAt(index) == '\\'
                    && index + 1 < line.length()
                    && (quote == '"' || line.charAt(index + 1) == quote)) {
                int escapeIndex = ESCAPE_LETTERS.indexOf(line.charAt(index + 1));
                argument.write(escapeIndex < 0 ? line.charAt(index + 1) : ESCAPED_CHARACTERS.charAt(escapeIndex));
                index += 2;
            } else {
                argument.write(line.charAt(index++));
            }
        }
        if (index == line.length() || !isSeparator(line, index + 1)) {
            throw new ProtocolException("unbalanced quotes in request");
        }
        return index + 1;
    }

    private static boolean isHexEscape(String line, int index) {
        return line.startsWith("\\x", index)
                && index + 3 < line.length()
                && HexFormat.isHexDigit(line.charAt(index + 2))
                && HexFormat.isHexDigit(line.charAt(index + 3));
    }
}
