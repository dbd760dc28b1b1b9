package dev.gangway.localrun;

import dev.gangway.localrun.sort.BlockQueue;
import dev.gangway.localrun.sort.ExternalSort;
import dev.gangway.localrun.sort.RecordBlocks;
import dev.gangway.localrun.sort.RecordMerger;
import dev.gangway.localrun.sort.SpillFile;
import dev.gangway.localrun.sort.SpilledRun;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.stage.Stage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Runs all key groups of one stage, and prints their rows in time order.
 *
 * <p>A key group of median size runs first, which measures the memory that the others need. If they fit together, each
 * gets a thread, and their rows are merged as they are produced. Otherwise as many run at a time as fit, and their rows
 * are merged from a temporary file. The output is the same.
 */
final class StageRun {

    private final Stage stage;
    private final FileShuffle shuffle;
    private final ExternalSort input;
    private final RowFormats formats;
    private final RunResources resources;

    /** The rows of each key group that has input. */
    private final SortedMap<Integer, RecordBlocks.Source> rowsByKeyGroup = new TreeMap<>();

    StageRun(Stage stage, FileShuffle shuffle, RowFormats formats, RunResources resources) {
        this.stage = stage;
        this.shuffle = shuffle;
        this.formats = formats;
        this.resources = resources;
        input = shuffle.getSort(stage.getStageId());
    }

    /** All stages that send to this one must have finished. {@code output} receives whole lines. */
    void printRows(Consumer<ByteWriter> output) {
        long[] inputBytes = new long[input.getKeyGroupCount()];
        Arrays.setAll(inputBytes, input::countBytes);
        List<Integer> keyGroups = IntStream.range(0, inputBytes.length)
                .filter(keyGroup -> inputBytes[keyGroup] > 0)
                .boxed()
                .sorted(Comparator.comparingLong(keyGroup -> -inputBytes[keyGroup]))
                .collect(Collectors.toCollection(ArrayList::new));
        if (keyGroups.size() <= 1) {
            // A small input can have any number of rows, which need no file.
            streamRows(keyGroups, output);
            return;
        }
        try (input;
                SpillFile rowFile = resources.createSpillFile()) {
            int sample = keyGroups.remove(keyGroups.size() / 2);
            double memoryRatio = (double) runKeyGroup(sample, createSpilledRows(sample, rowFile)) / inputBytes[sample];
            long[] memoryBytes = keyGroups.stream()
                    .mapToLong(keyGroup -> (long) (memoryRatio * inputBytes[keyGroup])
                            + input.computeMergeBytes(keyGroup)
                            + KeyGroupRun.BUFFER_BYTES
                            + BlockQueue.MAX_BYTES)
                    .toArray();
            int fittingCount = 0;
            for (long totalBytes = 0; fittingCount < memoryBytes.length; fittingCount++) {
                totalBytes += memoryBytes[fittingCount];
                if (totalBytes > resources.memoryBytes()) {
                    break;
                }
            }
            if (fittingCount == keyGroups.size()) {
                streamRows(keyGroups, output);
            } else {
                spillRows(keyGroups, Math.min(fittingCount, resources.threadCount()), rowFile);
                printMergedRows(output);
            }
        }
    }

    private void streamRows(List<Integer> keyGroups, Consumer<ByteWriter> output) {
        // Many runnable threads would starve the merge and the compiler. A fair semaphore would pass a permit on after
        // every block, through one chain of wake-ups; with this one, a key group runs until its queue is full.
        Semaphore cores = new Semaphore(resources.threadCount() + 1);
        try (TaskPool pool = new TaskPool(Math.max(1, keyGroups.size()))) {
            for (int keyGroup : keyGroups) {
                rowsByKeyGroup.put(keyGroup, pool.startProducer(rows -> runWithPermit(keyGroup, rows, cores)));
            }
            printMergedRows(output);
        }
    }

    /** Holds a permit, except while it waits for {@code rows}. */
    private void runWithPermit(int keyGroup, RecordBlocks.Sink rows, Semaphore cores) {
        cores.acquireUninterruptibly();
        try {
            runKeyGroup(keyGroup, block -> {
                cores.release();
                try {
                    return rows.writeBlock(block);
                } finally {
                    cores.acquireUninterruptibly();
                }
            });
        } finally {
            cores.release();
        }
    }

    private void spillRows(List<Integer> keyGroups, int threadCount, SpillFile rowFile) {
        try (TaskPool pool = new TaskPool(Math.max(1, threadCount))) {
            List<Future<Long>> tasks = new ArrayList<>();
            for (int keyGroup : keyGroups) {
                SpilledRun rows = createSpilledRows(keyGroup, rowFile);
                tasks.add(pool.submitTask(() -> runKeyGroup(keyGroup, rows)));
            }
            tasks.forEach(TaskPool::awaitResult);
        }
    }

    private SpilledRun createSpilledRows(int keyGroup, SpillFile rowFile) {
        SpilledRun rows = new SpilledRun(rowFile);
        rowsByKeyGroup.put(keyGroup, rows);
        return rows;
    }

    private long runKeyGroup(int keyGroup, RecordBlocks.Sink rows) {
        return new KeyGroupRun(stage, keyGroup, shuffle, formats.createFormatter(stage.getStageId()), rows)
                .processInput(input.openKeyGroup(keyGroup));
    }

    /** Merging and writing each take a large part of a core, so they have a thread each. */
    private void printMergedRows(Consumer<ByteWriter> output) {
        try (TaskPool pool = new TaskPool(1)) {
            RecordBlocks.Source text = pool.startProducer(this::mergeRows);
            for (ByteWriter lines = text.readBlock(); lines != null; lines = text.readBlock()) {
                output.accept(lines);
            }
        }
    }

    /** The blocks have only the text of the records. */
    private void mergeRows(RecordBlocks.Sink output) {
        ByteWriter text = new ByteWriter(0);
        for (RecordMerger rows = new RecordMerger(List.copyOf(rowsByKeyGroup.values()));
                rows.hasRecord();
                rows.moveToNext()) {
            text.writeBytes(rows.getArray(), rows.getOffset() + Long.BYTES, rows.getLength() - Long.BYTES);
            if (text.getLength() >= RecordBlocks.BLOCK_BYTES) {
                text = output.writeBlock(text);
            }
        }
        output.writeBlock(text);
    }
}
