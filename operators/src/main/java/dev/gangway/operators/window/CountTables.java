package dev.gangway.operators.window;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The running counts of one key group: a {@link CountTable} for each key length, so one long key widens no other. */
final class CountTables {
    private final int sizeCount;
    private final int largestSizeIndex;
    private final List<CountTable> tables = new ArrayList<>(1);
    private @Nullable CountTable[] tablesByKeyWords = new CountTable[0];

    CountTables(int sizeCount, int largestSizeIndex) {
        this.sizeCount = sizeCount;
        this.largestSizeIndex = largestSizeIndex;
    }

    CountTable getTable(int keyWords) {
        CountTable table = keyWords < tablesByKeyWords.length ? tablesByKeyWords[keyWords] : null;
        return table != null ? table : createTable(keyWords);
    }

    List<CountTable> getTables() {
        return tables;
    }

    long countKeys() {
        long keyCount = 0;
        for (CountTable table : tables) {
            keyCount += table.getKeyCount();
        }
        return keyCount;
    }

    long getMemoryBytes() {
        long memoryBytes = 0;
        for (CountTable table : tables) {
            memoryBytes += table.getMemoryBytes();
        }
        return memoryBytes;
    }

    void writeAllRows(long windowEnd, CountRowWriter rows) {
        for (CountTable table : tables) {
            table.writeAllRows(windowEnd, rows);
        }
    }

    void shrinkIncrementally() {
        tables.forEach(CountTable::shrinkIncrementally);
    }

    private CountTable createTable(int keyWords) {
        CountTable table = new CountTable(keyWords, sizeCount, largestSizeIndex);
        tablesByKeyWords = Arrays.copyOf(tablesByKeyWords, Math.max(tablesByKeyWords.length, keyWords + 1));
        tablesByKeyWords[keyWords] = table;
        tables.add(table);
        return table;
    }
}
