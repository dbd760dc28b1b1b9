package dev.gangway.benchmarks;

import dev.gangway.operators.BatchSink;
import dev.gangway.operators.deduplicate.DeduplicateKeyGroup;
import dev.gangway.operators.deduplicate.DeduplicateOperator;
import dev.gangway.operators.deduplicate.EventRouter;
import dev.gangway.operators.exception.ExceptionKeyGroup;
import dev.gangway.operators.source.PartitionReader;
import dev.gangway.operators.source.SourceOperator;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.operators.window.WindowInput;
import dev.gangway.operators.window.WindowKeyGroup;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** All operators of a member, driven as a worker drives them, but with direct calls for the shuffle and the log. */
public final class BenchmarkMember {
    static final long START_MS = 1_800_000_000_000L;
    static final int MAX_WORK = 1 << 16;
    private static final int EVICTING_BYTES = 4 << 20;
    private static final int CACHE_LINE_WORDS = 8;

    private final MemoryAccount memory = MemoryAccount.createUnlimited();
    private final Workload workload;
    private final JobSpec job;
    private final int epochMs;
    private final ChangelogCopies copies;
    private final long[] evictingWords;
    private final InputGenerator generator;
    private final EventRouter eventRouter;
    private final PartitionReader reader;
    private final DeduplicateKeyGroup[] deduplicateGroups;
    private final List<DeduplicateOperator> deduplicateOperators;
    private final ExceptionKeyGroup lateReports = new ExceptionKeyGroup(0, memory);
    private final WindowInput[][] windowInputs;
    private final WindowKeyGroup[][] windowGroups;

    /** For each stage id, the changelog of key group 0. */
    private final List<List<byte[]>> changelogs = List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());

    private long logBytes;
    private final BatchSink rows = (keyGroup, batch, offset, length) -> logBytes += length;
    private long clockMs = START_MS;

    public BenchmarkMember(Workload workload) {
        this.workload = workload;
        job = workload.createJob();
        epochMs = workload.getEpochMs();
        copies = new ChangelogCopies(workload);
        evictingWords = new long[workload.hasOption(Workload.Option.COLD_CACHES) ? EVICTING_BYTES / Long.BYTES : 0];
        generator = new InputGenerator(workload);
        eventRouter = new EventRouter(job, this::routeRecord);
        reader = new SourceOperator(job, eventRouter).startReader(0, 0, Long.MAX_VALUE);
        deduplicateOperators = Stream.ofNullable(job.deduplicate())
                .map(unused -> new DeduplicateOperator(job, this::routeRecord, true))
                .toList();
        deduplicateGroups = IntStream.range(0, deduplicateOperators.size() * job.maxParallelism())
                .mapToObj(keyGroup -> new DeduplicateKeyGroup(job, keyGroup, memory))
                .toArray(DeduplicateKeyGroup[]::new);
        windowInputs = new WindowInput[job.windows().size()][job.maxParallelism()];
        windowGroups = new WindowKeyGroup[job.windows().size()][job.maxParallelism()];
        for (JobSpec.Window window : job.windows()) {
            Arrays.setAll(windowInputs[window.stageId() - 1], keyGroup -> new WindowInput(window, keyGroup, memory));
            Arrays.setAll(
                    windowGroups[window.stageId() - 1],
                    keyGroup -> new WindowKeyGroup(job, window, keyGroup, Watermarks.MIN, memory));
        }
    }

    /** Runs until the state has its full size. */
    public void fillState() {
        runEpochs(workload.getHistoryMs() + 5000);
    }

    public void runEpochs(long durationMs) {
        for (long endMs = clockMs + durationMs; clockMs < endMs; ) {
            runEpoch();
        }
    }

    long getWatermark() {
        return reader.getWatermark();
    }

    List<byte[]> getChangelog(int stageId) {
        return changelogs.get(stageId);
    }

    /** The bytes of state per retained event, and the bytes of rows and changelogs per event. */
    public String describeSizes() {
        StringBuilder text = new StringBuilder();
        if (job.deduplicate() != null) {
            text.append("bytes per id: %.1f; ".formatted(workload.computeBytesPerEvent(deduplicateGroups)));
        }
        for (JobSpec.Window window : job.windows()) {
            double bytesPerEvent = workload.computeBytesPerEvent(windowGroups[window.stageId() - 1]);
            text.append("%s bytes per event: %.1f; ".formatted(window.keyField(), bytesPerEvent));
        }
        double eventCount = (double) (clockMs - START_MS) * workload.eventsPerMs();
        return text + copies.describeSizes() + "log bytes per event: %.1f".formatted(logBytes / eventCount);
    }

    void runEpoch() {
        ByteBuf batches = generator.generateBatches(clockMs, epochMs);
        clockMs += epochMs;
        CpuTimer.countEvents((long) epochMs * workload.eventsPerMs());
        measureStage("source", () -> {
            reader.readBatches(batches, List.of(), clockMs);
            eventRouter.flushCounts();
        });
        long watermark = reader.getWatermark();
        reader.takeCheckpoint(watermark);
        for (DeduplicateOperator operator : deduplicateOperators) {
            measureStage("deduplicate", () -> deduplicateEvents(operator, watermark));
        }
        for (JobSpec.Window window : job.windows()) {
            measureStage(window.keyField(), () -> countEvents(window.stageId(), watermark));
        }
        copies.followChangelogs(clockMs);
    }

    private void measureStage(String name, Runnable stage) {
        for (int index = 0; index < evictingWords.length; index += CACHE_LINE_WORDS) {
            evictingWords[index]++;
        }
        CpuTimer.measureSection(name, stage);
    }

    private void deduplicateEvents(DeduplicateOperator operator, long watermark) {
        BatchSink changelog = (keyGroup, batch, offset, length) ->
                appendChangelog(JobSpec.DEDUPLICATE_STAGE_ID, keyGroup, batch, offset, length);
        for (DeduplicateKeyGroup group : deduplicateGroups) {
            operator.advanceWatermark(group, watermark, rows, changelog, lateReports);
            group.releaseUndoHistory(watermark - 2L * epochMs);
        }
        operator.flushCounts();
        lateReports.advanceWatermark(watermark, rows);
    }

    private void countEvents(int stageId, long watermark) {
        WindowKeyGroup[] groups = windowGroups[stageId - 1];
        BatchSink changelog = (keyGroup, batch, offset, length) -> {
            appendChangelog(stageId, keyGroup, batch, offset, length);
            groups[keyGroup].applyChangelog(batch, offset, length);
        };
        for (int keyGroup = 0; keyGroup < groups.length; keyGroup++) {
            windowInputs[stageId - 1][keyGroup].advanceWatermark(watermark, changelog);
            while (!groups[keyGroup].emitRows(watermark, MAX_WORK, rows)) {
                // Each call does a bounded amount of work.
            }
        }
        for (WindowKeyGroup group : groups) {
            group.releaseUndoHistory(watermark - 2L * epochMs);
        }
    }

    private void appendChangelog(int stageId, int keyGroup, byte[] batch, int offset, int length) {
        logBytes += length;
        copies.addBatch(stageId, keyGroup, batch, offset, length);
        if (keyGroup == 0) {
            changelogs.get(stageId).add(Arrays.copyOfRange(batch, offset, offset + length));
        }
    }

    private void routeRecord(int stageId, int keyGroup, byte[] record, int offset, int length) {
        if (stageId == JobSpec.DEDUPLICATE_STAGE_ID) {
            deduplicateGroups[keyGroup].acceptRecord(record, offset, length);
        } else {
            windowInputs[stageId - 1][keyGroup].acceptRecord(record, offset, length);
        }
    }
}
