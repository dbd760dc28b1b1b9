package dev.gangway.operators.pipeline;

import static dev.gangway.operators.pipeline.SpilledKeyGroup.sortRows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.operators.cold.ColdStore;
import dev.gangway.operators.cold.ColdTier;
import dev.gangway.operators.cold.MemoryLog;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.operators.window.WindowKeyGroup;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** A key group whose entries leave memory writes the rows of one that keeps them, for any delay of reads, undo and restore. */
class ColdWindowPropertiesTest {
    @Property(tries = 300, seed = "1", shrinking = ShrinkingMode.OFF)
    void matchesResidentStateWithFewKeys(@ForAll Random random) {
        Workload workload = Workload.generateWorkload(random, 1 + random.nextInt(600), 12, 80);
        verifyWorkload(random.nextBoolean() ? workload.addRules(random) : workload, random);
    }

    /** Snapshots have several chunks, and tables several segments. */
    @Property(tries = 4, seed = "2", shrinking = ShrinkingMode.OFF)
    void matchesResidentStateWithLargeTables(@ForAll Random random) {
        Workload workload = Workload.generateWorkload(random, 15_000, 20_000, 10_000);
        verifyWorkload(random.nextBoolean() ? workload.addRules(random) : workload, random);
    }

    private static void verifyWorkload(Workload workload, Random random) {
        long historyStart = workload.chooseHistoryStart(random);
        Pipeline reference = ContractPropertiesTest.verifyWorkload(workload, historyStart, random);
        // Another attempt has written the log, and has summed the entries of a step differently.
        Pipeline writer = ContractPropertiesTest.verifyWorkload(workload, historyStart, random);
        for (int index = 0; index < reference.windowStages.size(); index++) {
            WindowKeyGroups stage = reference.windowStages.get(index);
            RecordedTopic stored = writer.windowStages.get(index).changelog;
            RecordedTopic rows = new RecordedTopic();
            for (int keyGroup = 0; keyGroup < stage.groups.length; keyGroup++) {
                new Driver(workload.job(), stage.window, keyGroup, historyStart, rows, random)
                        .processChangelog(
                                stage.changelog.listBatchesAfter(keyGroup, Long.MIN_VALUE),
                                stored.listBatchesAfter(keyGroup, Long.MIN_VALUE));
            }
            assertThat(sortRows(rows)).isEqualTo(sortRows(stage.rows));
        }
    }

    /** Uses one key group as a worker does. Retention deletes everything that the job's pin does not cover. */
    private static final class Driver {
        private final JobSpec job;
        private final JobSpec.Window window;
        private final int keyGroup;
        private final long historyStart;
        private final RecordedTopic rows;
        private final Random random;
        private final MemoryLog log;
        private final MemoryLog ownLog;
        private final long maxHotBytes;
        private MemoryLog.Store store;
        private WindowKeyGroup state;
        private ColdTier tier;
        private long appliedThrough;
        private long watermark = Watermarks.MIN;
        private long committedWatermark = Watermarks.MIN;
        private long position = Watermarks.MIN;

        Driver(JobSpec job, JobSpec.Window window, int keyGroup, long historyStart, RecordedTopic rows, Random random) {
            this.job = job;
            this.window = window;
            this.keyGroup = keyGroup;
            this.historyStart = historyStart;
            this.rows = rows;
            this.random = random;
            log = new MemoryLog(random, 1L << random.nextInt(4, 20));
            ownLog = new MemoryLog(random);
            store = log.new Store(true);
            maxHotBytes = 1L << random.nextInt(2, 13);
        }

        void processChangelog(List<RecordedTopic.Batch> ownBatches, List<RecordedTopic.Batch> storedBatches) {
            ownBatches.forEach(batch -> ownLog.appendChangelog(batch.bytes()));
            restoreState();
            ArrayDeque<RecordedTopic.Batch> remaining = new ArrayDeque<>(storedBatches);
            for (int idleCount = 0; position < Watermarks.MAX; ) {
                if (remaining.isEmpty()) {
                    watermark = Watermarks.MAX;
                    assertThat(idleCount++)
                            .as("iterations after the last batch")
                            .isLessThan(1_000_000);
                } else if (random.nextInt(4) == 0) {
                    RecordedTopic.Batch batch = remaining.remove();
                    log.appendChangelog(batch.bytes());
                    watermark = Watermarks.roundUpToStep(batch.getTimestamp());
                }
                emitRows();
                log.runTasks(random.nextInt(12));
                if (random.nextInt(3) == 0) {
                    commitEpoch();
                } else if (random.nextInt(idleCount + 15) == 0) {
                    restartAttempt();
                }
            }
        }

        private void emitRows() {
            if (state.isWaiting()) {
                return;
            }
            if (appliedThrough < watermark) {
                ColdStore.Changelog changelog = ownLog.new Store(false).readChangelogNow(appliedThrough, watermark, 1);
                changelog.batches().forEach(batch -> state.applyChangelog(batch, 0, batch.length));
                appliedThrough = changelog.endTime();
            }
            state.emitRows(appliedThrough, random.nextBoolean() ? 1 + random.nextInt(200) : Integer.MAX_VALUE, rows);
        }

        private void commitEpoch() {
            rows.commitBatches();
            committedWatermark = watermark;
            position = Math.min(watermark, state.getEmittedThrough());
            state.releaseUndoHistory(Math.min(appliedThrough, position));
            tier.maintainTier(maxHotBytes);
            long windowEnd = position - Math.floorMod(position, window.slideMs());
            log.trimThrough(windowEnd - window.computeMaxSnapshotAgeMs() - window.computeHistoryMs());
        }

        private void restartAttempt() {
            rows.discardUncommittedBatches();
            long undoWatermark = Math.min(appliedThrough, committedWatermark);
            if (random.nextBoolean() && state.canUndoTo(undoWatermark, position)) {
                state.undoToWatermark(undoWatermark, position);
                appliedThrough = undoWatermark;
                attachStore();
            } else {
                restoreState();
            }
        }

        private void attachStore() {
            store.close();
            store = log.new Store(true);
            tier.attachStore(store);
        }

        private void restoreState() {
            state = new WindowKeyGroup(job, window, keyGroup, historyStart, MemoryAccount.createUnlimited());
            state.adoptSpec(job);
            appliedThrough = Math.max(Watermarks.MIN, state.findHistoryStart(position));
            state.undoToWatermark(appliedThrough, position);
            tier = state.createColdTier();
            boolean[] isLoaded = {false};
            while (!isLoaded[0]) {
                attachStore();
                tier.loadState(position, time -> {
                    appliedThrough = Math.max(appliedThrough, time);
                    isLoaded[0] = true;
                });
                log.runTasks(random.nextInt(20));
            }
        }
    }
}
