package dev.gangway.log.partition;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PackedRowsTest {
    /** The values differ in up to 64 bits. */
    private static long[] createColumn(Random random, int rowCount) {
        long origin = random.nextLong();
        int width = random.nextInt(Long.SIZE + 1);
        return IntStream.range(0, rowCount)
                .mapToLong(row -> origin + (width == 0 ? 0 : random.nextLong() >>> (Long.SIZE - width)))
                .toArray();
    }

    private static long[] readColumn(PackedRows rows, int column) {
        return IntStream.range(0, rows.getRowCount())
                .mapToLong(row -> rows.getValue(row, column))
                .toArray();
    }

    @Test
    void returnsEveryAppendedValue() {
        for (int seed = 0; seed < 500; seed++) {
            Random random = new Random(seed);
            int rowCount = random.nextInt(200);
            long[][] columns = IntStream.range(0, 1 + random.nextInt(6))
                    .mapToObj(column -> createColumn(random, rowCount))
                    .toArray(long[][]::new);
            PackedRows rows = new PackedRows(columns.length, random.nextInt(7));
            for (int row = 0; row < rowCount; row++) {
                rows.addRow();
                for (int column = 0; column < columns.length; column++) {
                    rows.setLastValue(column, columns[column][row]);
                }
                if (random.nextInt(20) == 0) {
                    rows.packAllRows();
                }
            }
            for (int column = 0; column < columns.length; column++) {
                assertThat(readColumn(rows, column)).as("seed=%d", seed).isEqualTo(columns[column]);
            }
        }
    }

    @Test
    void tableSharesTheUnchangedBlocksOfItsNeighbor() {
        long[] values = new Random(1).longs(4_000).toArray();
        long[] firstValues = values.clone();
        PackedRows first = PackedRows.packColumns(values.length, null, row -> values[row]);
        values[1_234]++;

        PackedRows second = PackedRows.packColumns(values.length, first, row -> values[row]);

        assertThat(readColumn(first, 0)).isEqualTo(firstValues);
        assertThat(readColumn(second, 0)).isEqualTo(values);
        assertThat(second.getSizeBytes()).isLessThan(first.getSizeBytes() / 20);
    }
}
