package dev.gangway.operators.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.operators.stage.DeferredState;
import dev.gangway.operators.stage.Stage;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.operators.window.WindowStage;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** All key groups of one window stage, driven as a worker drives them. */
final class WindowKeyGroups {
    private final MemoryAccount memory = MemoryAccount.createUnlimited();
    final JobSpec.Window window;

    final DeferredState[] groups;
    final RecordedTopic changelog = new RecordedTopic();
    final RecordedTopic rows = new RecordedTopic();

    private final Stage stage;
    private final long historyStart;
    private final long[] committedEmittedThrough;
    private final DeferredState[] standbys;
    private final long[] standbyWatermarks;
    private final int[] standbyWork;

    WindowKeyGroups(JobSpec job, JobSpec.Window window, long historyStart) {
        stage = new WindowStage(job, window);
        this.window = window;
        this.historyStart = historyStart;

        groups = new DeferredState[job.maxParallelism()];

        Arrays.setAll(groups, keyGroup -> createState(keyGroup));
        committedEmittedThrough = new long[groups.length];
        Arrays.fill(committedEmittedThrough, Watermarks.MIN);
        standbys = new DeferredState[groups.length];
        Arrays.setAll(standbys, keyGroup -> createState(keyGroup));
        standbyWork = new int[groups.length];
        standbyWatermarks = committedEmittedThrough.clone();
    }

    boolean emitRows(int keyGroup, long watermark, int maxWork) {
        DeferredState group = groups[keyGroup];
        long previous = group.getEmittedThrough();
        boolean complete = group.emitRows(watermark, maxWork, rows);
        if (complete) {
            assertThat(group.getEmittedThrough()).isEqualTo(watermark);
            assertThat(group.getPendingBytes()).isZero();
        } else {
            assertThat(group.getEmittedThrough()).isBetween(previous, watermark);
        }
        return complete;
    }

    void commitEpoch() {
        changelog.commitBatches();
        rows.commitBatches();
        Arrays.setAll(committedEmittedThrough, keyGroup -> groups[keyGroup].getEmittedThrough());
    }

    void releaseCommittedState() {
        for (int keyGroup = 0; keyGroup < groups.length; keyGroup++) {
            groups[keyGroup].releaseUndoHistory(committedEmittedThrough[keyGroup]);
            for (RecordedTopic.Batch batch : changelog.listBatchesAfter(keyGroup, standbyWatermarks[keyGroup])) {
                if (batch.getTimestamp() <= committedEmittedThrough[keyGroup]) {
                    standbys[keyGroup].storeChangelog(batch.bytes(), 0, batch.bytes().length);
                    standbys[keyGroup].followAsCopy(batch.getTimestamp(), standbyWork[keyGroup]);
                    standbys[keyGroup].releaseUndoHistory(batch.getTimestamp());
                    standbyWatermarks[keyGroup] = batch.getTimestamp();
                }
            }
        }
    }

    /** Each key group is restored from its changelog, or undone, and may then change roles with its standby. */
    void restartAttempt(long committedWatermark, Random random) {
        changelog.discardUncommittedBatches();
        rows.discardUncommittedBatches();

        for (int keyGroup = 0; keyGroup < groups.length; keyGroup++) {
            standbyWork[keyGroup] = random.nextBoolean() ? 0 : random.nextInt(50);
            if (random.nextInt(3) == 0) {
                restoreKeyGroup(keyGroup, random);
            } else {
                groups[keyGroup].undoToWatermark(committedWatermark, committedEmittedThrough[keyGroup]);
                if (random.nextBoolean()) {
                    promoteStandby(keyGroup, committedWatermark);
                }
            }
        }
    }

    Map<String, List<List<Long>>> listRowsByKey() {
        Map<String, List<List<Long>>> rowsByKey = new HashMap<>();
        for (RecordedTopic.Row row : rows.listRows()) {
            List<Long> fields = new ArrayList<>();
            var value = row.parseValue();
            fields.add(value.get("window_end").asLong());
            window.countFields().forEach(field -> fields.add(value.get(field).asLong()));
            assertThat(value.get(window.keyField()).asText()).isEqualTo(row.key());
            rowsByKey.computeIfAbsent(row.key(), unused -> new ArrayList<>()).add(fields);
        }
        return rowsByKey;
    }

    /** Sorted, in the form of {@link RuleModel#listRows}. Asserts that each key's rows were written in order. */
    List<String> listRuleRows() {
        Map<String, Long> lastWindowEnds = new HashMap<>();
        List<String> texts = new ArrayList<>();
        for (RecordedTopic.Row row : rows.listRows()) {
            long windowEnd = row.parseValue().get("window_end").asLong();
            assertThat(lastWindowEnds.merge(row.key(), windowEnd, Math::max)).isEqualTo(windowEnd);
            texts.add(row.key() + " " + row.value().substring(row.value().indexOf("\"window_end\"")));
        }
        Collections.sort(texts);
        return texts;
    }

    private void promoteStandby(int keyGroup, long committedWatermark) {
        DeferredState group = standbys[keyGroup];

        group.undoToWatermark(standbyWatermarks[keyGroup], committedEmittedThrough[keyGroup]);
        for (RecordedTopic.Batch batch : changelog.listBatchesAfter(keyGroup, standbyWatermarks[keyGroup])) {
            group.applyChangelog(batch.bytes(), 0, batch.bytes().length);
        }
        standbys[keyGroup] = groups[keyGroup];
        standbyWatermarks[keyGroup] = committedWatermark;
        groups[keyGroup] = group;
    }

    private void restoreKeyGroup(int keyGroup, Random random) {
        DeferredState group = createState(keyGroup);
        long emittedThrough = committedEmittedThrough[keyGroup];
        group.undoToWatermark(Watermarks.MIN, emittedThrough);
        for (RecordedTopic.Batch batch : changelog.listBatchesAfter(keyGroup, emittedThrough - group.getHistoryMs())) {
            group.applyChangelog(batch.bytes(), 0, batch.bytes().length);
            if (random.nextBoolean()) {
                group.emitRows(batch.getTimestamp(), 1 + random.nextInt(100), rows);
                group.releaseUndoHistory(emittedThrough);
            }
        }
        groups[keyGroup] = group;
    }

    private DeferredState createState(int keyGroup) {
        return (DeferredState) stage.createState(keyGroup, historyStart, memory);
    }
}
