package dev.gangway.operators.pipeline;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.gangway.operators.cold.ColdTier;
import dev.gangway.operators.cold.MemoryLog;
import dev.gangway.operators.format.decoder.EventDecoder;
import dev.gangway.operators.format.value.DecodedEvent;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.operators.window.WindowKeyGroup;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.job.WindowRules;
import java.util.List;
import java.util.stream.IntStream;

/** One window key group with a cold tier. A resident one gets the same events, and writes their changelog. */
final class SpilledKeyGroup {
    final JobSpec job;
    final JobSpec.Window window;
    final MemoryLog log;
    final WindowKeyGroups resident;
    final RecordedTopic rows = new RecordedTopic();
    WindowKeyGroup state;

    /** The most memory that {@link #state} has taken. */
    long peakBytes;

    private final long maxHotBytes;
    private final Pipeline pipeline;
    private final EventDecoder decoder;
    private ColdTier tier;
    private long watermark = Watermarks.MIN;
    private long nextOffset;

    SpilledKeyGroup(JobSpec.Window window, long maxHotBytes, MemoryLog log) {
        this.window = window;
        this.maxHotBytes = maxHotBytes;
        this.log = log;
        job = Jobs.createJob(1, Jobs.NO_DEDUPLICATION, window);
        pipeline = new Pipeline(job);
        resident = pipeline.windowStages.get(0);
        decoder = EventDecoder.createDecoder(job);
        createState();
    }

    /** A stage with one aggregate of the field {@code value} for each function. */
    static JobSpec.Window createWindow(long slideMs, List<WindowRules.Function> functions, Long... sizesMs) {
        List<WindowRules.Aggregate> aggregates = IntStream.range(0, functions.size())
                .mapToObj(index ->
                        new WindowRules.Aggregate("aggregate_" + index, functions.get(index), "value", null, null))
                .toList();
        return Jobs.createWindow(1, JobSpec.Emit.ON_EVENT, slideMs, sizesMs)
                .replaceRules(new WindowRules(List.of(), null, aggregates, null, List.of()));
    }

    private void createState() {
        MemoryAccount memory = MemoryAccount.createUnlimited();
        state = new WindowKeyGroup(job, window, 0, Watermarks.MIN, memory);
        state.getMemory()
                .setThresholdListener(
                        0,
                        () -> peakBytes = Math.max(peakBytes, state.getMemory().getUsedBytes()));
        tier = state.createColdTier();
        tier.attachStore(log.new Store(true));
    }

    void sendEvent(String key, long value, long eventTimeMs, long effectiveTimeMs) {
        sendJson('"' + key + '"', value, eventTimeMs, effectiveTimeMs);
    }

    void sendEvent(long key, long value, long timeMs) {
        sendJson(Long.toString(key), value, timeMs, timeMs);
    }

    private void sendJson(String keyJson, long value, long eventTimeMs, long effectiveTimeMs) {
        byte[] json = ("{\"key\":" + keyJson + ",\"value\":" + value + ",\"time\":0}").getBytes(UTF_8);
        DecodedEvent event = decoder.decodeValue(json, 0, json.length);
        event.setWatermark(effectiveTimeMs);
        event.setEventTimeMs(eventTimeMs);
        event.setValue(json, 0, json.length);
        pipeline.executor
                .getSourceEdges()
                .onEvent(event, effectiveTimeMs, eventTimeMs < effectiveTimeMs, 0, nextOffset++);
    }

    /** Applies the events below {@code newWatermark}, and writes their rows without a commit. {@code observer} runs after each slice. */
    void passBarrier(long newWatermark, Runnable observer) {
        pipeline.completeBarrier(newWatermark);
        for (RecordedTopic.Batch batch : resident.changelog.listBatchesAfter(0, watermark)) {
            log.appendChangelog(batch.bytes());
            state.applyChangelog(batch.bytes(), 0, batch.bytes().length);
        }
        watermark = newWatermark;
        emitRows(observer);
    }

    private void emitRows(Runnable observer) {
        while (state.isWaiting() || !state.emitRows(watermark, 1_000, rows)) {
            observer.run();
            if (state.isWaiting() && !log.runTask()) {
                throw new AssertionError("the key group waits without a request at watermark=" + watermark);
            }
        }
    }

    /** Commits the last barrier, and finishes the tier's work. */
    void commitEpoch() {
        state.releaseUndoHistory(watermark);
        tier.maintainTier(maxHotBytes);
        log.runTasks(Integer.MAX_VALUE);
    }

    void completeBarrier(long newWatermark) {
        passBarrier(newWatermark, () -> {});
        commitEpoch();
    }

    /** Replaces the state by one from the log. Returns the window end of its snapshot, or {@link Watermarks#MIN}. */
    long restoreState() {
        createState();
        state.undoToWatermark(Watermarks.MIN, watermark);
        long[] snapshotEnd = new long[1];
        tier.loadState(watermark, time -> snapshotEnd[0] = time);
        log.runTasks(Integer.MAX_VALUE);
        log.new Store(false)
                .readChangelogNow(snapshotEnd[0], watermark, Integer.MAX_VALUE)
                .batches()
                .forEach(batch -> state.applyChangelog(batch, 0, batch.length));
        emitRows(() -> {});
        return snapshotEnd[0];
    }

    static List<String> sortRows(RecordedTopic topic) {
        return topic.listRows().stream().map(RecordedTopic.Row::value).sorted().toList();
    }

    boolean hasResidentRows() {
        return sortRows(rows).equals(sortRows(resident.rows));
    }
}
