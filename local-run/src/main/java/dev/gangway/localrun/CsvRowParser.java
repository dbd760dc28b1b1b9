package dev.gangway.localrun;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.gangway.localrun.ColumnUses.Use;
import dev.gangway.operators.format.bytes.ByteWriter;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Checks CSV rows, and passes them on as JSON objects. An empty cell is a missing field.
 *
 * <p>An invalid row ends the run: in CSV it usually shows a number or date format that affects other rows too.
 */
final class CsvRowParser implements InputFormat.Parser {
    /** How a spreadsheet saves a long number, after it has dropped most digits. */
    private static final Pattern ROUNDED_NUMBER =
            Pattern.compile("[-+]?(?:[0-9]|[0-9]{2,3}(?=.*\\+))(?:[.,]([0-9]+)[eE]\\+?|[eE]\\+)([0-9]{1,4})");

    /** A spreadsheet writes all digits of a smaller number. */
    private static final int MIN_ROUNDED_EXPONENT = 11;

    /** Before the decimal separator, as in engineering notation. */
    private static final int MAX_MANTISSA_DIGITS = 3;

    /** How databases, data frames and spreadsheets export an absent value. As a key it would merge unrelated rows. */
    private static final Set<String> ABSENT_KEYS = Set.of("NULL", "null", "\\N", "NaN", "nan", "#N/A", "<NA>");

    private static final int MAX_ABSENT_KEY_BYTES = 4;
    private static final Pattern SERIAL_DATE = Pattern.compile("[0-9]{5}[.,][0-9]+");
    private static final int SERIAL_DAY_DIGITS = 5;

    private final byte[][] headerCells;
    private final CsvFormat.Column[] columns;
    private final CsvTokenizer tokenizer;
    private final CellObjectWriter object;
    private final ComparedCells comparedCells;
    private final KeySpellings.Recorder spellings;
    private final ColumnNotations notations;
    private final LocalSource source;

    CsvRowParser(
            CsvHeaderFinder.Header header,
            List<CsvFormat.Column> columns,
            CellObjectWriter object,
            KeySpellings.Recorder spellings,
            ColumnNotations notations,
            LocalSource source) {
        headerCells = header.cells().stream().map(cell -> cell.getBytes(UTF_8)).toArray(byte[][]::new);
        this.columns = columns.toArray(CsvFormat.Column[]::new);
        tokenizer = new CsvTokenizer(header.delimiter());
        this.object = object;
        comparedCells = new ComparedCells(columns, object, notations);
        this.spellings = spellings;
        this.notations = notations;
        this.source = source;
    }

    @Override
    public void parseRows(ChunkReader.Chunk chunk) throws IOException {
        byte[] text = chunk.text.getArray();
        try {
            for (tokenizer.wrapText(text, chunk.text.getLength(), chunk.firstLine); tokenizer.hasNextRow(); ) {
                long line = tokenizer.readRow();
                if (!isBlankOrHeader(text)) {
                    convertRow(line, text);
                }
            }
        } finally {
            spellings.flushCells();
        }
    }

    private boolean isBlankOrHeader(byte[] text) {
        boolean isBlank = true;
        boolean isHeader = tokenizer.getCellCount() == headerCells.length;
        for (int index = 0; index < tokenizer.getCellCount() && (isBlank || isHeader); index++) {
            // The tokenizer has removed the spaces around a cell, but not those inside its quotes.
            int start = Utf8Text.skipLeadingWhitespace(text, tokenizer.getStart(index), tokenizer.getEnd(index));
            int end = Utf8Text.skipTrailingWhitespace(text, start, tokenizer.getEnd(index));
            isBlank &= start == end;
            isHeader = isHeader && Arrays.equals(text, start, end, headerCells[index], 0, headerCells[index].length);
        }
        return isBlank || isHeader;
    }

    private void convertRow(long line, byte[] text) throws IOException {
        // The row may be truncated, or lack a cell in its middle.
        for (int index = tokenizer.getCellCount(); index < columns.length; index++) {
            if (headerCells[index].length > 0) {
                throw describeCellCount(line);
            }
        }
        object.startRow();
        comparedCells.startRow();
        for (int index = 0; index < tokenizer.getCellCount(); index++) {
            int start = tokenizer.getStart(index);
            int end = tokenizer.getEnd(index);
            if (start == end && !(index < columns.length && columns[index].keepsEmptyCell())) {
                continue;
            }
            if (index >= columns.length) {
                throw describeCellCount(line);
            }
            CsvFormat.Column column = columns[index];
            if (isAbsentValue(column, text, start, end)) {
                continue;
            }
            if (column.isNumber() || column.hasSpellings()) {
                notations.addCell(line, index, text, start, end);
            }
            if (start < end && isRoundedNumber(column, text, start, end)) {
                throw InputFileException.createForLine(
                        line, "field " + column.field() + ": the number is in scientific notation; export all digits");
            }
            if (column.isExact() && start < end) {
                convertExactCell(line, index, text, start, end);
            } else {
                object.setCell(index, start, end);
            }
            if ((column.isUntyped() || column.isAvroString()) && column.uses().hasUse(Use.VALUE)) {
                comparedCells.addCell(index, Utf8Text.decodeText(text, start, end));
            }
        }
        comparedCells.convertCells(line);
        ByteWriter json = object.finishRow(text);
        source.acceptRow(line, json.getArray(), 0, json.getLength());
        source.getSummary().requireValidRows();
    }

    private InputFileException describeCellCount(long line) {
        return InputFileException.createForLine(
                line, "the row has " + tokenizer.getCellCount() + " cells, but the header has " + columns.length);
    }

    private static boolean isAbsentValue(CsvFormat.Column column, byte[] text, int start, int end) {
        if (end - start > MAX_ABSENT_KEY_BYTES
                || !(column.isExact() || column.uses().hasUse(Use.VALUE))
                || column.keepsEmptyCell()
                || Character.isDigit(text[start])) {
            return false;
        }
        String cell = Utf8Text.decodeText(text, start, end);
        return ABSENT_KEYS.contains(cell)
                && (column.isIdentifier() || !column.uses().isComparedWith(cell));
    }

    /** A time or an operand whose every digit is written is exact. A key in that form has been through a double. */
    private static boolean isRoundedNumber(CsvFormat.Column column, byte[] text, int start, int end) {
        if (!column.isExact() && (column.isFloatingPoint() || !column.uses().hasUse(Use.VALUE))) {
            return false;
        }
        int index = start + 1;
        while (index < end && index <= start + MAX_MANTISSA_DIGITS && Character.isDigit(text[index])) {
            index++;
        }
        if (index >= end || ".,eE".indexOf(text[index]) < 0) {
            return false;
        }
        if (!column.isExact() && !hasExponentSign(text, index, end)) {
            return false;
        }
        Matcher number = ROUNDED_NUMBER.matcher(Utf8Text.decodeText(text, start, end));
        if (!number.matches()) {
            return false;
        }
        int exponent = Integer.parseInt(number.group(2));
        boolean lacksDigits = number.group(1) == null || number.group(1).length() < exponent;
        return column.isExact() ? lacksDigits || !column.isTime() : lacksDigits && exponent >= MIN_ROUNDED_EXPONENT;
    }

    private static boolean hasExponentSign(byte[] text, int start, int end) {
        int index = start;
        while (index < end && text[index] != '+') {
            index++;
        }
        return index < end;
    }

    /** A cheap test precedes each pattern, so that an ordinary cell is not decoded. */
    private void convertExactCell(long line, int index, byte[] text, int start, int end) {
        CsvFormat.Column column = columns[index];
        if (column.isTime()) {
            start = Utf8Text.skipLeadingWhitespace(text, start, end);
            end = Utf8Text.skipTrailingWhitespace(text, start, end);
            int separator = start + SERIAL_DAY_DIGITS;
            if (separator < end && text[separator] < '0' && matchesCell(SERIAL_DATE, text, start, end)) {
                throw InputFileException.createForLine(
                        line,
                        "field " + column.field()
                                + ": the number looks like a spreadsheet's serial date; export it as ISO 8601 with an offset");
            }
        }
        if (column.hasSpellings()) {
            spellings.addCell(line, index, text, start, end);
        }
        object.setCell(index, start, end);
    }

    private static boolean matchesCell(Pattern pattern, byte[] text, int start, int end) {
        return pattern.matcher(Utf8Text.decodeText(text, start, end)).matches();
    }
}
