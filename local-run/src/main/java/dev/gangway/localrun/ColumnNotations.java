package dev.gangway.localrun;

import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Finds a CSV column whose points are ambiguous: {@code 1.250} may be 1250, and the key {@code 1001.0} may be 1001.
 * So is a word that a condition orders against {@code '100'}, which may be a code or stand for a missing amount.
 * The column's other cells may settle that, so the check follows the last row. Each parser has its own instance.
 */
final class ColumnNotations {
    /** Bits of a column's notations. */
    private static final int INTEGER = 1;

    private static final int THOUSANDS = 2;

    /** Such as {@code 1.250}. As decimals they have a fixed width, which an integer in the column contradicts. */
    private static final int THOUSANDS_WITH_ZERO = 4;

    private static final int DECIMALS = 8;
    private static final int TEXT = 16;

    /** Added to the notation of a number with a point if a digit after it is not 0. */
    private static final int FRACTION = 32;

    /** Such as {@code 6,011}. It is no number for a rule, and no word either. */
    private static final int GROUPED_INTEGER = 64;

    private static final int GROUP_DIGITS = 3;
    private static final Pattern GROUPED_DIGITS = Pattern.compile("-?[1-9][0-9]{0,2}([,'][0-9]{3})++");

    private final List<CsvFormat.Column> columns;
    private final int[] notations;

    /** The first line with a point in each column. */
    private final long[] firstLines;

    private final long[] firstGroupedLines;

    /** The first line of {@link #addOrderedWord} in each column. */
    private final long[] firstWordLines;

    ColumnNotations(List<CsvFormat.Column> columns) {
        this.columns = columns;
        notations = new int[columns.size()];
        firstLines = new long[columns.size()];
        Arrays.fill(firstLines, Long.MAX_VALUE);
        firstGroupedLines = firstLines.clone();
        firstWordLines = firstLines.clone();
    }

    /** Records a cell without digits that a condition orders against a quoted number. */
    void addOrderedWord(long line, int column) {
        firstWordLines[column] = Math.min(firstWordLines[column], line);
    }

    void addCell(long line, int column, byte[] text, int start, int end) {
        int notation = findNotation(text, start, end);
        notations[column] |= notation;
        if (notation == GROUPED_INTEGER) {
            firstGroupedLines[column] = Math.min(firstGroupedLines[column], line);
        } else if (notation != INTEGER && notation != TEXT) {
            firstLines[column] = Math.min(firstLines[column], line);
        }
    }

    void addNotations(ColumnNotations other) {
        for (int column = 0; column < notations.length; column++) {
            notations[column] |= other.notations[column];
            firstLines[column] = Math.min(firstLines[column], other.firstLines[column]);
            firstGroupedLines[column] = Math.min(firstGroupedLines[column], other.firstGroupedLines[column]);
            addOrderedWord(other.firstWordLines[column], column);
        }
    }

    private static int findNotation(byte[] text, int start, int end) {
        int firstDigit = start < end && text[start] == '-' ? start + 1 : start;
        int point = skipDigits(text, firstDigit, end);
        if (point == firstDigit || (point < end && (text[point] != '.' || skipDigits(text, point + 1, end) < end))) {
            boolean mayBeGrouped = point > firstDigit && (text[point] == ',' || text[point] == '\'');
            return mayBeGrouped && isGroupedInteger(Utf8Text.decodeText(text, start, end)) ? GROUPED_INTEGER : TEXT;
        } else if (point == end) {
            return INTEGER;
        }
        int fraction = 0;
        for (int index = point + 1; index < end; index++) {
            fraction |= text[index] == '0' ? 0 : FRACTION;
        }
        if (end - point - 1 == GROUP_DIGITS && point - firstDigit <= GROUP_DIGITS && text[firstDigit] != '0') {
            return fraction | (text[end - 1] == '0' ? THOUSANDS_WITH_ZERO : THOUSANDS);
        }
        return fraction | DECIMALS;
    }

    static boolean isGroupedInteger(String cell) {
        return GROUPED_DIGITS.matcher(cell).matches();
    }

    private static int skipDigits(byte[] text, int start, int end) {
        int position = start;
        while (position < end && text[position] >= '0' && text[position] <= '9') {
            position++;
        }
        return position;
    }

    /** Throws {@link InputFileException}. Locales with a thousands point rarely have a comma as their delimiter. */
    void requireUnambiguousPoints(char delimiter) {
        for (int index = 0; index < notations.length; index++) {
            CsvFormat.Column column = columns.get(index);
            boolean mayHaveThousands = delimiter == ','
                    ? hasNotation(index, THOUSANDS_WITH_ZERO) && hasNotation(index, INTEGER)
                    : hasNotation(index, THOUSANDS | THOUSANDS_WITH_ZERO);
            if (column.isNumber() && mayHaveThousands && !hasNotation(index, DECIMALS)) {
                throw InputFileException.createForLine(
                        firstLines[index],
                        "field " + column.field() + ": the point may separate thousands or decimals, as in 1.250;"
                                + " export the column without thousands separators, or with four decimals");
            }
            if (column.hasSpellings() && firstLines[index] != Long.MAX_VALUE && !hasNotation(index, FRACTION | TEXT)) {
                throw InputFileException.createForLine(
                        firstLines[index],
                        "field " + column.field() + ": all values are integers, so 1001.0 may stand for the key 1001;"
                                + " export the column as integers, or use JSON Lines to keep it as text");
            }
            if (column.hasSpellings()
                    && column.uses().hasUse(ColumnUses.Use.SPELLING)
                    && hasNotation(index, GROUPED_INTEGER)
                    && !hasNotation(index, FRACTION | TEXT)) {
                throw InputFileException.createForLine(
                        firstGroupedLines[index],
                        "field " + column.field() + ": all values are integers, so 1,001 may stand for the text 1001;"
                                + " export the column without thousands separators, or use JSON Lines to keep it as text");
            }
        }
    }

    /** Throws {@link InputFileException}. */
    void requireUnambiguousWords() {
        for (int index = 0; index < notations.length; index++) {
            if (firstWordLines[index] != Long.MAX_VALUE && hasNotation(index, ~TEXT)) {
                throw InputFileException.createForLine(
                        firstWordLines[index],
                        "field " + columns.get(index).field()
                                + ": a condition orders it against a quoted number, but the"
                                + " column has both words and numbers; remove the quotes to compare numbers, or use JSON"
                                + " Lines or an Avro schema to compare text");
            }
        }
    }

    private boolean hasNotation(int column, int bits) {
        return (notations[column] & bits) != 0;
    }
}
