package dev.gangway.localrun;

import dev.gangway.operators.event.EventRouter;
import dev.gangway.operators.plan.JobPlan;
import dev.gangway.protocol.job.JobSpec;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;

/** Reads a file in chunks, which several threads parse and route to the first stages of the plan. */
final class SourceRun {
    /** The end of the year 9999. Results do not depend on today's date, and a time in microseconds is still future. */
    private static final long LATEST_APPEND_TIME_MS = 253_402_300_799_999L;

    /** The records of a chunk can be much larger than its text. */
    private static final int ROUTED_BYTES = 3 << 20;

    /** The buffers and the source of one chunk at a time. */
    private final class ChunkTask implements Callable<ChunkTask> {
        final ChunkReader.Chunk chunk = new ChunkReader.Chunk();
        final FileShuffle.Router router = shuffle.createRouter(ROUTED_BYTES);
        final EventRouter edges = plan.createSourceEdges(router);
        final LocalSource source = new LocalSource(job, appendTimeMs, edges);
        final InputFormat.Parser parser = format.createParser(source);

        @Override
        public ChunkTask call() throws IOException {
            byte[] text = chunk.text.getArray();
            int invalidOffset = Utf8Text.findInvalidSequence(text, 0, chunk.text.getLength());
            source.resetSummary();
            router.setProducerRank(chunk.index);
            if (invalidOffset < chunk.text.getLength()) {
                long line = chunk.firstLine + Utf8Text.countLineBreaks(text, 0, invalidOffset);
                throw ChunkReader.describeInvalidText(line);
            }
            parser.parseRows(chunk);
            edges.flushRecords();
            router.flushRecords();
            return this;
        }
    }

    private final JobSpec job;
    private final JobPlan plan;
    private final FileShuffle shuffle;
    private final InputFormat format;
    private final long appendTimeMs;
    private final SourceSummary summary = new SourceSummary();

    SourceRun(JobSpec job, JobPlan plan, FileShuffle shuffle, InputFormat format) {
        this.job = job;
        this.plan = plan;
        this.shuffle = shuffle;
        this.format = format;
        // Without an event time field, the file counts as appended at once, now.
        appendTimeMs = job.source().eventTimeField() == null ? System.currentTimeMillis() : LATEST_APPEND_TIME_MS;
    }

    /** Throws {@link InputFileException} for the first error in the file. */
    SourceSummary readRows(ChunkReader reader, int threadCount) throws IOException {
        try {
            parseChunks(reader, threadCount);
        } catch (InputFileException error) {
            format.requireConsistentRows(error.line);
            throw error;
        }
        format.requireConsistentRows(Long.MAX_VALUE);
        summary.requireUsableFile(job);
        return summary;
    }

    private void parseChunks(ChunkReader reader, int threadCount) throws IOException {
        Queue<Future<ChunkTask>> runningTasks = new ArrayDeque<>();
        try (TaskPool pool = new TaskPool(threadCount)) {
            try {
                while (reader.hasText()) {
                    ChunkTask task =
                            runningTasks.size() <= threadCount ? new ChunkTask() : finishTask(runningTasks.remove());
                    reader.readChunk(task.chunk, format);
                    runningTasks.add(pool.submitTask(task));
                }
                while (!runningTasks.isEmpty()) {
                    finishTask(runningTasks.remove());
                }
            } finally {
                // An interrupt would close the spill files, which the check for an earlier error reads.
                pool.finishTasks();
            }
        }
    }

    private ChunkTask finishTask(Future<ChunkTask> future) {
        ChunkTask task = TaskPool.awaitResult(future);
        summary.addLaterRows(task.source.getSummary());
        summary.retainAbsentFields(task.edges.listAbsentFields());
        return task;
    }
}
