package dev.gangway.benchmarks;

import dev.gangway.operators.correction.CorrectionRules;
import dev.gangway.operators.correction.KeyGroupCorrector;
import dev.gangway.operators.state.ChangelogBatches;
import dev.gangway.operators.state.ChangelogRange;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.operators.window.WindowKeyGroup;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The correctors of a member's window key groups. They read changelogs in memory, so a read costs no message. */
final class BenchmarkCorrectors {
    private static final long MEMORY_LIMIT_BYTES = 2L << 30;
    private static final int SLICE_WORK = 1 << 11;

    private record KeyGroup(KeyGroupCorrector corrector, TreeMap<Long, byte[]> batchesByTimestamp) {}

    private final MemoryAccount memory = MemoryAccount.createRoot(MEMORY_LIMIT_BYTES);
    private final MemoryAccount cacheMemory = memory.createChild();
    private final Map<List<Integer>, KeyGroup> keyGroups = new HashMap<>();
    private final Map<Integer, CorrectionRules> rulesByStageId = new HashMap<>();

    void addKeyGroup(JobSpec job, int stageId, int keyGroup, WindowKeyGroup state) {
        TreeMap<Long, byte[]> batches = new TreeMap<>();
        KeyGroupCorrector corrector = new KeyGroupCorrector(
                rulesByStageId.computeIfAbsent(
                        stageId, unused -> new CorrectionRules(job, job.windows().get(stageId - 1), Watermarks.MIN)),
                keyGroup,
                Watermarks.MIN,
                Watermarks.MIN,
                (fromTime, toTime) -> openRange(batches, fromTime, toTime),
                (partition, batch, offset, length) -> {},
                memory,
                MEMORY_LIMIT_BYTES / 64,
                state,
                cacheMemory);
        keyGroups.put(List.of(stageId, keyGroup), new KeyGroup(corrector, batches));
    }

    void addBatch(int stageId, int keyGroup, byte[] array, int offset, int length) {
        KeyGroup group = keyGroups.get(List.of(stageId, keyGroup));
        if (group != null) {
            byte[] batch = Arrays.copyOfRange(array, offset, offset + length);
            group.batchesByTimestamp.put(ChangelogBatches.getTimestamp(batch), batch);
            group.corrector.observeBatch(batch);
        }
    }

    void writeCorrections(long watermark) {
        for (KeyGroup group : keyGroups.values()) {
            while (group.corrector.isDue(watermark) && group.corrector.writeCorrections(watermark, SLICE_WORK)) {
                // Each call does a bounded amount of work.
            }
            group.corrector.releaseHistory(watermark);
        }
    }

    private static ChangelogRange openRange(TreeMap<Long, byte[]> batches, long fromTime, long toTime) {
        Long lastTimestamp = batches.ceilingKey(toTime);
        Iterator<byte[]> remaining = batches.subMap(fromTime, false, lastTimestamp == null ? toTime : lastTimestamp, true)
                .values()
                .stream()
                .flatMap(batch -> ChangelogBatches.sliceBatch(batch, Long.MIN_VALUE, toTime).stream())
                .toList()
                .iterator();
        return new ChangelogRange() {
            @Override
            public byte[] pollBatch() {
                return remaining.hasNext() ? remaining.next() : null;
            }

            @Override
            public boolean isFinished() {
                return !remaining.hasNext();
            }
        };
    }
}
