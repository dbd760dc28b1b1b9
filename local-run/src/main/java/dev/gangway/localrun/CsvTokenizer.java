package dev.gangway.localrun;

import dev.gangway.operators.format.bytes.ByteSearch;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Splits CSV rows in place, without allocation: RFC 4180, where whitespace around a cell is ignored, and a quote inside
 * an unquoted cell is text. A test compares it with Commons CSV. Libraries take at least twice as long; see
 * journal/decisions/job-run.md.
 */
final class CsvTokenizer {
    private final char delimiter;
    private byte[] text = new byte[0];
    private int position;
    private int end;
    private long line;

    /** The start and the end offset of each cell. */
    private int[] bounds = new int[16];

    private int cellCount;

    CsvTokenizer(char delimiter) {
        this.delimiter = delimiter;
    }

    /** See {@link ChunkReader.RowBoundaries}. It visits only the quotes. */
    static int findLastRowEnd(byte[] text, int end, char delimiter) {
        int rowEnd = -1;
        for (int position = 0; position < end; ) {
            int quote = ByteSearch.findCharacter(text, position, end, '"');
            int cellStart = quote;
            while (cellStart > position && !isSeparator(text[cellStart - 1], delimiter)) {
                cellStart--;
            }
            rowEnd = Math.max(rowEnd, ChunkReader.findLastLineBreak(text, position, cellStart));
            boolean opensCell = quote < end && Utf8Text.skipLeadingWhitespace(text, cellStart, quote) == quote;
            position = findSeparator(text, opensCell ? findClosingQuote(text, quote + 1, end) : quote, end, delimiter);
        }
        // The parser reports the quote that is not closed.
        return rowEnd < 0 && end > ChunkReader.MAX_ROW_BYTES ? ChunkReader.findLastLineBreak(text, 0, end) : rowEnd;
    }

    private static boolean isSeparator(byte character, char delimiter) {
        return character == delimiter || Utf8Text.isLineBreak(character);
    }

    private static int findSeparator(byte[] text, int start, int end, char delimiter) {
        return ByteSearch.findAny(text, start, end, delimiter, '\n', '\r');
    }

    private static int findClosingQuote(byte[] text, int start, int end) {
        int quote = ByteSearch.findCharacter(text, start, end, '"');
        while (quote + 1 < end && text[quote + 1] == '"') {
            quote = ByteSearch.findCharacter(text, quote + 2, end, '"');
        }
        return quote;
    }

    /** Reading a row overwrites its quoted cells in {@code newText}. */
    void wrapText(byte[] newText, int newEnd, long firstLine) {
        text = newText;
        position = 0;
        end = newEnd;
        line = firstLine;
    }

    boolean hasNextRow() {
        return position < end;
    }

    /** Returns the line on which the row starts. Throws {@link InputFileException} for a misplaced quote. */
    long readRow() {
        long rowLine = line;
        cellCount = 0;
        int separator = readCell(rowLine);
        while (separator < end && text[separator] == delimiter) {
            position = separator + 1;
            separator = readCell(rowLine);
        }
        position = Utf8Text.skipLineBreak(text, separator, end);
        line++;
        return rowLine;
    }

    /** Returns the offset of the delimiter or line break after the cell. */
    private int readCell(long rowLine) {
        int separator = findSeparator(text, position, end, delimiter);
        int start = Utf8Text.skipLeadingWhitespace(text, position, separator);
        if (start == separator || text[start] != '"') {
            addCell(start, Utf8Text.skipTrailingWhitespace(text, start, separator));
            return separator;
        }
        int quote = findClosingQuote(text, start + 1, end);
        if (quote > separator) {
            line += Utf8Text.countLineBreaks(text, separator, quote);
            separator = findSeparator(text, quote, end, delimiter);
        }
        if (quote == end || Utf8Text.skipLeadingWhitespace(text, quote + 1, separator) < separator) {
            throw InputFileException.createForLine(rowLine, "invalid CSV: a quote is not closed, or text follows it");
        }
        addCell(start + 1, unescapeQuotes(start + 1, quote));
        return separator;
    }

    /** Returns the new end offset. */
    private int unescapeQuotes(int start, int closingQuote) {
        int target = ByteSearch.findCharacter(text, start, closingQuote, '"');
        for (int source = target; source < closingQuote; source += text[source] == '"' ? 2 : 1) {
            text[target++] = text[source];
        }
        return target;
    }

    private void addCell(int start, int cellEnd) {
        if (2 * cellCount == bounds.length) {
            bounds = Arrays.copyOf(bounds, 2 * bounds.length);
        }
        bounds[2 * cellCount] = start;
        bounds[2 * cellCount++ + 1] = cellEnd;
    }

    int getCellCount() {
        return cellCount;
    }

    int getStart(int cellIndex) {
        return bounds[2 * cellIndex];
    }

    int getEnd(int cellIndex) {
        return bounds[2 * cellIndex + 1];
    }

    List<String> listCells() {
        return IntStream.range(0, cellCount)
                .mapToObj(index -> Utf8Text.decodeText(text, getStart(index), getEnd(index)))
                .toList();
    }
}
