package dev.gangway.operators.pipeline;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.operators.BatchSink;
import dev.gangway.operators.correction.CorrectionRules;
import dev.gangway.operators.correction.KeyGroupCorrector;
import dev.gangway.operators.output.BatchRange;
import dev.gangway.operators.output.RowCutter;
import dev.gangway.operators.state.ChangelogBatches;
import dev.gangway.operators.state.ChangelogRange;
import dev.gangway.operators.state.ChangelogReader;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.operators.window.WindowKeyGroup;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.log.OutputPosition;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import org.apache.kafka.common.record.MemoryRecords;

/** Drives the corrector of one key group as a worker does, with random delays, slices, commits and restarts. */
final class CorrectorDriver {
    record Correction(long timestamp, String key, String value) {}

    /** The partition of the corrections topic. */
    final List<Correction> corrections = new ArrayList<>();

    long peakBytes;
    long minReadTime = Long.MAX_VALUE;
    int readCount;
    long readEntryCount;

    /** The memory limit of which the history cache takes a part. */
    private final long cacheLimitBytes;

    private final CorrectionRules rules;
    private final Supplier<WindowKeyGroup> stateFactory;
    private final int keyGroup;
    private final List<byte[]> changelog;
    private final long maxBytes;
    private final Random random;
    private final List<byte[]> openBatches = new ArrayList<>();
    private OutputPosition logPosition = OutputPosition.MIN;
    private MemoryAccount memory;
    private MemoryAccount cacheMemory;
    private WindowKeyGroup state;
    private KeyGroupCorrector corrector;
    private long watermark = Watermarks.MIN;
    private long committedWatermark = Watermarks.MIN;
    private long committedPosition = Watermarks.MIN;

    CorrectorDriver(
            JobSpec job,
            JobSpec.Window window,
            long historyStart,
            int keyGroup,
            RecordedTopic topic,
            long maxBytes,
            long cacheLimitBytes,
            Random random) {
        rules = new CorrectionRules(job, window, historyStart);
        stateFactory = () -> new WindowKeyGroup(job, window, keyGroup, historyStart, MemoryAccount.createUnlimited());
        this.cacheLimitBytes = cacheLimitBytes;
        this.keyGroup = keyGroup;
        changelog = topic.listBatchesAfter(keyGroup, Long.MIN_VALUE).stream()
                .map(RecordedTopic.Batch::bytes)
                .toList();
        this.maxBytes = maxBytes;
        this.random = random;
        restartAttempt();
    }

    /** Passes barriers at the given times, and undoes some of them. */
    void runWithFaults(List<Long> barriers) {
        for (int index = 0; index < barriers.size(); ) {
            advanceWatermark(barriers.get(index));
            for (int count = random.nextInt(40); count > 0 && corrector.isDue(watermark); count--) {
                runSlice(1 + random.nextInt(200));
            }
            if (random.nextInt(3) == 0) {
                commitEpoch();
            }
            if (random.nextInt(8) == 0) {
                restartAttempt();
            }
            index = (int) barriers.stream().takeWhile(time -> time <= watermark).count();
        }
        finishInput();
    }

    /** Passes a barrier, and writes the corrections that are due. */
    void correctThrough(long barrier) {
        advanceWatermark(barrier);
        while (corrector.isDue(watermark)) {
            runSlice(1 + random.nextInt(2000));
        }
    }

    void finishInput() {
        correctThrough(Watermarks.MAX);
        assertThat(corrector.releaseHistory(Long.MAX_VALUE / 2)).isFalse();
        assertThat(cacheMemory.getUsedBytes()).isZero();
        assertThat(corrector.hasPendingRounds()).isFalse();
        assertThat(memory.getUsedBytes()).isLessThanOrEqualTo(maxBytes);
    }

    private void advanceWatermark(long barrier) {
        sliceChangelog(watermark, barrier).forEach(batch -> {
            corrector.observeBatch(batch);
            state.applyChangelog(batch, 0, batch.length);
        });
        watermark = barrier;
    }

    private List<byte[]> sliceChangelog(long fromTime, long toTime) {
        return changelog.stream()
                .flatMap(batch -> ChangelogBatches.sliceBatch(batch, fromTime, toTime).stream())
                .toList();
    }

    private void runSlice(int maxWork) {
        state.followAsCopy(watermark, random.nextBoolean() ? 1 : Integer.MAX_VALUE);
        OutputPosition start = corrector.getPosition();
        corrector.writeCorrections(watermark, maxWork);
        peakBytes = Math.max(peakBytes, memory.getUsedBytes());
        OutputPosition end = corrector.getWrittenPosition();
        assertThat(end.time()).isLessThan(watermark);
        if (!openBatches.isEmpty() && logPosition.isBefore(end)) {
            OutputPosition from = start.isBefore(logPosition) ? logPosition : start;
            RowCutter.CORRECTIONS
                    .cutRange(new BatchRange(start, end, openBatches), from, 1 + random.nextInt(4000))
                    .forEach(range -> range.batches().forEach(this::appendBatch));
            logPosition = end;
        }
        openBatches.clear();
    }

    private void appendBatch(byte[] batch) {
        long offsetMs = ByteBuffer.wrap(batch).getLong(0);
        MemoryRecords.readableRecords(ByteBuffer.wrap(batch))
                .records()
                .forEach(row -> corrections.add(new Correction(
                        row.timestamp() + offsetMs,
                        UTF_8.decode(row.key()).toString(),
                        UTF_8.decode(row.value()).toString())));
    }

    private void commitEpoch() {
        long position = corrector.hasPendingRounds()
                ? Math.min(watermark, corrector.getPosition().time())
                : watermark;
        assertThat(position).isGreaterThanOrEqualTo(committedPosition);
        committedPosition = position;
        committedWatermark = watermark;
    }

    private void restartAttempt() {
        watermark = committedWatermark;
        memory = MemoryAccount.createRoot(maxBytes);
        cacheMemory = MemoryAccount.createRoot(cacheLimitBytes).createChild();
        state = stateFactory.get();
        state.undoToWatermark(Watermarks.MIN, watermark);
        sliceChangelog(state.findHistoryStart(watermark), watermark)
                .forEach(batch -> state.applyChangelog(batch, 0, batch.length));
        corrector = new KeyGroupCorrector(
                rules,
                keyGroup,
                committedPosition,
                watermark,
                this::openRange,
                BatchSink.collectInto(openBatches),
                memory,
                maxBytes,
                state,
                cacheMemory);
    }

    private ChangelogRange openRange(long fromTime, long toTime) {
        assertThat(toTime).isLessThanOrEqualTo(watermark);
        minReadTime = Math.min(minReadTime, fromTime);
        readCount++;
        ArrayDeque<byte[]> batches = new ArrayDeque<>(sliceChangelog(Long.MIN_VALUE, toTime));
        batches.removeIf(batch -> ChangelogBatches.getTimestamp(batch) <= fromTime);
        ChangelogReader entry = new ChangelogReader();
        for (byte[] batch : sliceChangelog(fromTime, toTime)) {
            for (entry.wrapBatch(batch, 0, batch.length, Long.MIN_VALUE); entry.readNextEntry(); ) {
                readEntryCount++;
            }
        }
        return new ChangelogRange() {
            @Override
            public byte[] pollBatch() {
                return random.nextInt(8) == 0 ? null : batches.poll();
            }

            @Override
            public boolean isFinished() {
                return batches.isEmpty();
            }
        };
    }
}
