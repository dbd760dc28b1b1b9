package dev.gangway.localrun;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.gangway.localrun.sort.ExternalSort;
import dev.gangway.localrun.sort.RecordBlocks;
import dev.gangway.localrun.sort.RecordMerger;
import dev.gangway.localrun.sort.RunBuffer;
import dev.gangway.localrun.sort.SpillFile;
import dev.gangway.localrun.sort.SpilledRun;
import dev.gangway.operators.format.bytes.ByteReader;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.bytes.Bytes;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BinaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Finds a CSV key column that spells one integer in two ways, such as 1001 and 1001.0, which would be two keys.
 *
 * <p>The cells that may be integers are logged unsorted. Only if a column has more than one notation, its cells are
 * sorted by a hash of their digits, and compared. A cell's record is that hash (long; 0 in the log), the line and the
 * column (varints), and the text.
 */
final class KeySpellings implements AutoCloseable {
    private static final Pattern INTEGER =
            Pattern.compile("\\+?(-?(?:[1-9][0-9]{0,2}(?:[, '\\h][0-9]{3})+|[0-9]+))(?:[.,]0*)?");

    private static final int RUN_BYTES = 4 << 20;

    /** Bits of a column's notations. Two cells with only the first, or only the second, differ only if their digits do. */
    private static final int PLAIN = 1;

    private static final int POINT_ZERO = 2;
    private static final int OTHER = 4;

    private record Cell(long line, int column, String text) {}

    /** Logs the cells of one thread. */
    final class Recorder {
        private final SpilledRun log = new SpilledRun(file);
        private final int[] notations = new int[fields.size()];
        private final ByteWriter block = new ByteWriter(0);

        void addCell(long line, int column, byte[] text, int start, int end) {
            int notation = findNotation(text, start, end);
            if (notation != 0) {
                notations[column] |= notation;
                int record = RecordBlocks.startRecord(block, 0);
                block.writeVarint(line);
                block.writeVarint(column);
                block.writeBytes(text, start, end - start);
                RecordBlocks.finishRecord(block, record);
                if (block.getLength() >= RecordBlocks.BLOCK_BYTES) {
                    flushCells();
                }
            }
        }

        void flushCells() {
            log.writeBlock(block);
        }
    }

    private final List<String> fields;
    private final RunResources resources;
    private final SpillFile file;
    private final List<Recorder> recorders = new CopyOnWriteArrayList<>();

    KeySpellings(List<String> fields, RunResources resources) {
        this.fields = fields;
        this.resources = resources;
        file = resources.createSpillFile();
    }

    Recorder createRecorder() {
        Recorder recorder = new Recorder();
        recorders.add(recorder);
        return recorder;
    }

    /** Returns 0 for a cell that is no integer. */
    private static int findNotation(byte[] text, int start, int end) {
        int firstDigit = start < end && text[start] == '-' ? start + 1 : start;
        int position = firstDigit;
        while (position < end && text[position] >= '0' && text[position] <= '9') {
            position++;
        }
        if (position == end) {
            return position > firstDigit ? PLAIN : 0;
        }
        if (position > firstDigit && position == end - 2 && text[position] == '.' && text[end - 1] == '0') {
            return POINT_ZERO;
        }
        boolean mayMatch = text[position] < '0' && text[position] != '-';
        return mayMatch
                        && INTEGER.matcher(Utf8Text.decodeText(text, start, end))
                                .matches()
                ? OTHER
                : 0;
    }

    /** Throws {@link InputFileException} for the first cell up to {@code lastLine} that respells an earlier one. */
    void requireOneSpelling(long lastLine) {
        BitSet mixedColumns = new BitSet();
        for (int column = 0; column < fields.size(); column++) {
            int notations = 0;
            for (Recorder recorder : recorders) {
                notations |= recorder.notations[column];
            }
            mixedColumns.set(column, notations > POINT_ZERO);
        }
        if (mixedColumns.isEmpty()) {
            return;
        }
        try (ExternalSort sort = resources.createSort(1)) {
            sortCells(mixedColumns, sort);
            InputFileException error = findFirstConflict(sort.openKeyGroup(0));
            if (error != null && error.line <= lastLine) {
                throw error;
            }
        }
    }

    private void sortCells(BitSet columns, ExternalSort sort) {
        RunBuffer buffer = new RunBuffer(sort);
        for (Recorder recorder : recorders) {
            for (RecordMerger log = new RecordMerger(List.of(recorder.log)); log.hasRecord(); log.moveToNext()) {
                Cell cell = readCell(log);
                if (columns.get(cell.column)) {
                    Bytes.putLong(
                            log.getArray(),
                            log.getOffset(),
                            formatIdentity(cell).hashCode());
                    buffer.addRecord(0, log.getArray(), log.getOffset(), log.getLength());
                    if (buffer.getByteCount() >= RUN_BYTES) {
                        buffer.flushRecords(0);
                    }
                }
            }
        }
        buffer.flushRecords(0);
    }

    private @Nullable InputFileException findFirstConflict(RecordMerger cells) {
        InputFileException firstError = null;
        while (cells.hasRecord()) {
            Map<String, Map<String, Cell>> firstCellsByIdentity = new HashMap<>();
            for (long hash = cells.getTime(); cells.getTime() == hash; cells.moveToNext()) {
                Cell cell = readCell(cells);
                firstCellsByIdentity
                        .computeIfAbsent(formatIdentity(cell), unused -> new HashMap<>())
                        .merge(cell.text, cell, BinaryOperator.minBy(Comparator.comparingLong(Cell::line)));
            }
            for (Map<String, Cell> cellsByText : firstCellsByIdentity.values()) {
                List<Cell> spellings = new ArrayList<>(cellsByText.values());
                spellings.sort(Comparator.comparingLong(Cell::line));
                if (spellings.size() > 1 && (firstError == null || spellings.get(1).line < firstError.line)) {
                    firstError = InputFileException.createForLine(
                            spellings.get(1).line,
                            "field " + fields.get(spellings.get(1).column) + ": the number is that of line "
                                    + spellings.get(0).line
                                    + " in another spelling, such as 1001.0 for 1001; export the column in one format");
                }
            }
        }
        return firstError;
    }

    private static Cell readCell(RecordMerger cells) {
        ByteReader record = new ByteReader().wrapArray(cells.getArray(), cells.getOffset(), cells.getLength());
        record.skipBytes(Long.BYTES);
        long line = record.readVarint();
        int column = (int) record.readVarint();
        return new Cell(
                line, column, new String(record.getArray(), record.getPosition(), record.getRemaining(), UTF_8));
    }

    /** The column, and the sign and digits of the integer. */
    private static String formatIdentity(Cell cell) {
        Matcher integer = INTEGER.matcher(cell.text);
        StringBuilder identity = new StringBuilder().append(cell.column).append(':');
        if (integer.matches()) {
            integer.group(1)
                    .chars()
                    .filter(next -> next == '-' || (next >= '0' && next <= '9'))
                    .forEach(identity::appendCodePoint);
        }
        return identity.toString();
    }

    @Override
    public void close() {
        file.close();
    }
}
