package dev.gangway.operators.pipeline;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.gangway.operators.BatchSink;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.decoder.EventDecoder;
import dev.gangway.operators.format.encoder.ExceptionRows;
import dev.gangway.operators.format.value.DecodedEvent;
import dev.gangway.operators.plan.JobPlan;
import dev.gangway.operators.plan.LocalExecutor;
import dev.gangway.operators.stage.KeyGroupState;
import dev.gangway.operators.stage.Stage;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import java.util.Arrays;
import java.util.List;
import java.util.Random;

/** The keyed stages of a job in one thread, with commits and restarts, driven as a worker drives them. */
final class Pipeline implements LocalExecutor.Storage {
    private final MemoryAccount memory = MemoryAccount.createUnlimited();
    final KeyGroupState[] deduplicateGroups;
    final List<WindowKeyGroups> windowStages;
    final RecordedTopic uniqueRows = new RecordedTopic();
    final RecordedTopic idChangelog = new RecordedTopic();
    final RecordedTopic exceptionRows = new RecordedTopic();
    LocalExecutor executor;

    private final JobSpec job;
    private final boolean combine;
    private final long historyStart;
    private final EventDecoder decoder;
    private final JobPlan plan;
    private long watermark = Watermarks.MIN;
    private long committedWatermark = Watermarks.MIN;

    Pipeline(JobSpec job) {
        this(job, true, Watermarks.MIN);
    }

    Pipeline(JobSpec job, boolean combine, long historyStart) {
        this.job = job;
        this.combine = combine;
        this.historyStart = historyStart;
        decoder = EventDecoder.createDecoder(job);
        plan = JobPlan.compileJob(job);
        deduplicateGroups = new KeyGroupState[job.deduplicate() == null ? 0 : job.maxParallelism()];
        Arrays.setAll(deduplicateGroups, this::createDeduplicateGroup);
        windowStages = job.windows().stream()
                .map(window -> new WindowKeyGroups(job, window, historyStart))
                .toList();
        executor = new LocalExecutor(plan, this, combine, memory);
    }

    @Override
    public KeyGroupState openState(Stage stage, int keyGroup) {
        return switch (stage.getStageId()) {
            case JobSpec.EXCEPTIONS_STAGE_ID -> null;
            case JobSpec.DEDUPLICATE_STAGE_ID -> deduplicateGroups[keyGroup];
            default -> windowStages.get(stage.getStageId() - 1).groups[keyGroup];
        };
    }

    @Override
    public BatchSink getChangelog(Stage stage) {
        return switch (stage.getStageId()) {
            case JobSpec.EXCEPTIONS_STAGE_ID -> null;
            case JobSpec.DEDUPLICATE_STAGE_ID -> idChangelog;
            default -> windowStages.get(stage.getStageId() - 1).changelog;
        };
    }

    @Override
    public BatchSink getRows(Stage stage) {
        return switch (stage.getStageId()) {
            case JobSpec.EXCEPTIONS_STAGE_ID -> exceptionRows;
            case JobSpec.DEDUPLICATE_STAGE_ID -> uniqueRows;
            default -> windowStages.get(stage.getStageId() - 1).rows;
        };
    }

    void sendEvent(Event event) {
        if (event.malformed()) {
            ByteWriter row = new ExceptionRows(job)
                    .encodeRow(
                            ExceptionRows.Reason.MALFORMED,
                            null,
                            event.effectiveTime(),
                            event.partition(),
                            event.offset(),
                            "");
            executor.getSourceEdges().onException(null, event.effectiveTime(), event.partition(), event.offset(), row);
            return;
        }
        byte[] json = event.formatJson().getBytes(UTF_8);
        DecodedEvent decoded = decoder.decodeValue(json, 0, json.length);
        decoded.setWatermark(event.effectiveTime());
        decoded.setEventTimeMs(event.eventTime());
        byte[] value = event.formatValue().getBytes(UTF_8);
        decoded.setValue(value, 0, value.length);
        executor.getSourceEdges()
                .onEvent(decoded, event.effectiveTime(), event.isLate(), event.partition(), event.offset());
    }

    /** Passes a barrier, but emits no count rows. */
    void advanceInputs(long watermark) {
        this.watermark = watermark;
        executor.getSourceEdges().flushRecords();
        plan.listStages().forEach(stage -> executor.advanceStage(stage, watermark, false));
    }

    /** Passes a barrier, emits all of its rows, commits it and releases the state behind it. */
    void completeBarrier(long watermark) {
        advanceInputs(watermark);
        for (WindowKeyGroups stage : windowStages) {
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
        windowStages.forEach(WindowKeyGroups::commitEpoch);
    }

    void releaseCommittedState() {
        Arrays.stream(deduplicateGroups).forEach(group -> group.releaseUndoHistory(committedWatermark));
        windowStages.forEach(WindowKeyGroups::releaseCommittedState);
    }

    /** Returns to the committed epoch and returns its watermark. Each key group is either undone or restored. */
    long restartAttempt(Random random) {
        watermark = committedWatermark;
        List.of(uniqueRows, idChangelog, exceptionRows).forEach(RecordedTopic::discardUncommittedBatches);
        for (int keyGroup = 0; keyGroup < deduplicateGroups.length; keyGroup++) {
            if (random.nextInt(3) == 0) {
                deduplicateGroups[keyGroup] = restoreDeduplicateGroup(keyGroup, random);
            } else {
                deduplicateGroups[keyGroup].undoToWatermark(watermark, watermark);
            }
        }
        windowStages.forEach(stage -> stage.restartAttempt(watermark, random));
        executor = new LocalExecutor(plan, this, combine, memory);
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
        for (WindowKeyGroups stage : windowStages) {
            if (stage.window.hasRules()) {
                assertThat(stage.listRuleRows())
                        .isEqualTo(model.listRuleRows(stage.window, historyStart).stream()
                                .sorted()
                                .toList());
            } else {
                assertThat(stage.listRowsByKey()).isEqualTo(model.listCountRows(stage.window, historyStart));
            }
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

    private KeyGroupState restoreDeduplicateGroup(int keyGroup, Random random) {
        KeyGroupState group = createDeduplicateGroup(keyGroup);
        for (RecordedTopic.Batch batch : idChangelog.listBatchesAfter(keyGroup, watermark - group.getHistoryMs())) {
            group.applyChangelog(batch.bytes(), 0, batch.bytes().length);
            if (random.nextInt(8) == 0) {
                group.followAsCopy(batch.getTimestamp(), Integer.MAX_VALUE);
            } else if (random.nextInt(4) == 0) {
                group.followAsCopy(batch.getTimestamp(), 4);
            }
            if (random.nextBoolean()) {
                group.releaseUndoHistory(Math.min(watermark, batch.getTimestamp()));
            }
        }
        return group;
    }

    KeyGroupState createDeduplicateGroup(int keyGroup) {
        return plan.findStage(JobSpec.DEDUPLICATE_STAGE_ID).createState(keyGroup, Watermarks.MIN, memory);
    }
}
