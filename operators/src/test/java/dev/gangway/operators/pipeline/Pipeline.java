package dev.gangway.operators.pipeline;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.gangway.operators.RecordRouter;
import dev.gangway.operators.deduplicate.DeduplicateKeyGroup;
import dev.gangway.operators.deduplicate.DeduplicateOperator;
import dev.gangway.operators.deduplicate.EventRouter;
import dev.gangway.operators.exception.ExceptionKeyGroup;
import dev.gangway.operators.format.ByteWriter;
import dev.gangway.operators.format.DecodedEvent;
import dev.gangway.operators.format.ExceptionRows;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import java.util.Arrays;
import java.util.List;
import java.util.Random;

/** The keyed stages of a job in one thread, with commits and restarts, driven as a worker drives them. */
final class Pipeline implements RecordRouter {
    private final MemoryAccount memory = MemoryAccount.createUnlimited();
    final DeduplicateKeyGroup[] deduplicateGroups;
    final List<WindowStage> windowStages;
    final RecordedTopic uniqueRows = new RecordedTopic();
    final RecordedTopic idChangelog = new RecordedTopic();
    final RecordedTopic exceptionRows = new RecordedTopic();
    DeduplicateOperator deduplicateOperator;
    long routedCountRecords;

    private final JobSpec job;
    private final boolean combine;
    private final long historyStart;
    private final DecodedEvent decoded;
    private final ExceptionKeyGroup[] exceptionGroups;
    EventRouter eventRouter;
    private long watermark = Watermarks.MIN;
    private long committedWatermark = Watermarks.MIN;

    Pipeline(JobSpec job) {
        this(job, true, Watermarks.MIN);
    }

    Pipeline(JobSpec job, boolean combine, long historyStart) {
        this.job = job;
        this.combine = combine;
        this.historyStart = historyStart;
        decoded = new DecodedEvent(job.windows().size());
        exceptionGroups = new ExceptionKeyGroup[job.maxParallelism()];
        deduplicateGroups = new DeduplicateKeyGroup[job.deduplicate() == null ? 0 : job.maxParallelism()];
        Arrays.setAll(deduplicateGroups, keyGroup -> new DeduplicateKeyGroup(job, keyGroup, memory));
        windowStages = job.windows().stream()
                .map(window -> new WindowStage(job, window, historyStart))
                .toList();
        createOperators();
    }

    @Override
    public void routeRecord(int stageId, int keyGroup, byte[] record, int offset, int length) {
        if (stageId == EXCEPTIONS_STAGE_ID) {
            exceptionGroups[keyGroup].acceptRecord(record, offset, length);
        } else if (stageId == JobSpec.DEDUPLICATE_STAGE_ID) {
            deduplicateGroups[keyGroup].acceptRecord(record, offset, length);
        } else {
            windowStages.get(stageId - 1).inputs[keyGroup].acceptRecord(record, offset, length);
            routedCountRecords++;
        }
    }

    void sendEvent(Event event) {
        if (event.malformed()) {
            ByteWriter row = new ExceptionRows("time")
                    .encodeRow(
                            ExceptionRows.Reason.MALFORMED,
                            null,
                            event.effectiveTime(),
                            event.partition(),
                            event.offset(),
                            "");
            eventRouter.onException(null, event.effectiveTime(), event.partition(), event.offset(), row);
            return;
        }
        decoded.getId().setString(event.id());
        for (int windowIndex = 0; windowIndex < windowStages.size(); windowIndex++) {
            decoded.getWindowKey(windowIndex).setString(event.key());
        }
        decoded.setEventTimeMs(event.eventTime());
        byte[] value = event.formatValue().getBytes(UTF_8);
        decoded.setValue(value, 0, value.length);
        eventRouter.onEvent(decoded, event.effectiveTime(), event.isLate(), event.partition(), event.offset());
    }

    /** Closes an epoch, but emits no count rows. */
    void advanceInputs(long watermark) {
        this.watermark = watermark;
        eventRouter.flushCounts();
        for (int keyGroup = 0; keyGroup < deduplicateGroups.length; keyGroup++) {
            deduplicateOperator.advanceWatermark(
                    deduplicateGroups[keyGroup], watermark, uniqueRows, idChangelog, exceptionGroups[keyGroup]);
        }
        if (deduplicateOperator != null) {
            deduplicateOperator.flushCounts();
        }
        for (ExceptionKeyGroup group : exceptionGroups) {
            group.advanceWatermark(watermark, exceptionRows);
        }
        windowStages.forEach(stage -> stage.advanceInputs(watermark));
    }

    /** Closes an epoch, emits all of its rows, commits it and releases the state behind it. */
    void completeEpoch(long watermark) {
        advanceInputs(watermark);
        for (WindowStage stage : windowStages) {
            for (int keyGroup = 0; keyGroup < job.maxParallelism(); keyGroup++) {
                assertThat(stage.emitRows(keyGroup, watermark, Integer.MAX_VALUE))
                        .isTrue();
            }
        }
        commitEpoch();
        releaseCommittedState();
    }

    void commitEpoch() {
        committedWatermark = watermark;
        List.of(uniqueRows, idChangelog, exceptionRows).forEach(RecordedTopic::commitBatches);
        windowStages.forEach(WindowStage::commitEpoch);
    }

    void releaseCommittedState() {
        Arrays.stream(deduplicateGroups).forEach(group -> group.releaseUndoHistory(committedWatermark));
        windowStages.forEach(WindowStage::releaseCommittedState);
    }

    /** Returns to the committed epoch and returns its watermark. Each key group is either undone or restored. */
    long restartAttempt(Random random) {
        watermark = committedWatermark;
        List.of(uniqueRows, idChangelog, exceptionRows).forEach(RecordedTopic::discardUncommittedBatches);
        for (int keyGroup = 0; keyGroup < deduplicateGroups.length; keyGroup++) {
            if (random.nextInt(3) == 0) {
                deduplicateGroups[keyGroup] = restoreDeduplicateGroup(keyGroup, random);
            } else {
                deduplicateGroups[keyGroup].undoToWatermark(watermark);
            }
        }
        windowStages.forEach(stage -> stage.restartAttempt(watermark, random));
        createOperators();
        return watermark;
    }

    /** Asserts that the output is what the contract defines for {@code events}. */
    void assertResults(List<Event> events) {
        ContractModel model = new ContractModel(job, events);
        assertThat(uniqueRows.listRows().stream()
                        .map(RecordedTopic.Row::value)
                        .sorted()
                        .toList())
                .isEqualTo(model.listUniqueRows().stream().sorted().toList());
        assertThat(exceptionRows.listRows().stream()
                        .map(Pipeline::formatException)
                        .sorted()
                        .toList())
                .isEqualTo(model.listExceptions().stream().sorted().toList());
        assertIncreasingTimestamps(idChangelog);
        for (WindowStage stage : windowStages) {
            assertThat(stage.listRowsByKey()).isEqualTo(model.listCountRows(stage.window, historyStart));
            assertIncreasingTimestamps(stage.changelog);
        }
    }

    private void assertIncreasingTimestamps(RecordedTopic changelog) {
        for (int keyGroup = 0; keyGroup < job.maxParallelism(); keyGroup++) {
            List<Long> timestamps = changelog.listBatchesAfter(keyGroup, Long.MIN_VALUE).stream()
                    .map(RecordedTopic.Batch::getTimestamp)
                    .toList();
            assertThat(timestamps).isSorted().doesNotHaveDuplicates();
        }
    }

    private static String formatException(RecordedTopic.Row row) {
        JsonNode value = row.parseValue();
        return row.key() + " " + value.get("reason").asText() + " " + value.get("partition") + " " + value.get("offset")
                + " " + value.get("watermark");
    }

    private DeduplicateKeyGroup restoreDeduplicateGroup(int keyGroup, Random random) {
        DeduplicateKeyGroup group = new DeduplicateKeyGroup(job, keyGroup, memory);
        for (RecordedTopic.Batch batch : idChangelog.listBatchesAfter(keyGroup, watermark - group.getHistoryMs())) {
            group.applyChangelog(batch.bytes(), 0, batch.bytes().length);
            if (random.nextInt(8) == 0) {
                group.buildIndex();
            } else if (random.nextInt(4) == 0) {
                group.extendIndex(1);
            }
            if (random.nextBoolean()) {
                group.releaseUndoHistory(Math.min(watermark, batch.getTimestamp()));
            }
        }
        return group;
    }

    private void createOperators() {
        eventRouter = new EventRouter(job, this);
        deduplicateOperator = job.deduplicate() == null ? null : new DeduplicateOperator(job, this, combine);
        Arrays.setAll(exceptionGroups, keyGroup -> new ExceptionKeyGroup(keyGroup, memory));
    }
}
