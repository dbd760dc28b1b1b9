package dev.gangway.localrun.sort;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Sorts the records of each key group by time, in bounded memory. Any number of threads add runs through a {@link
 * RunBuffer}. Then each key group is read once, by any thread.
 */
public final class ExternalSort implements AutoCloseable {
    /** Records in time order. Those with equal times are ordered by {@code producerRank}, and then as that producer added them. */
    record Run(long producerRank, long firstTime, long lastTime, SpillFile.Extent extent) {}

    final SpillFile file;
    private final int maxMergedRuns;
    private final List<List<Run>> runsByKeyGroup = new ArrayList<>();

    /** It owns {@code file}. A key group with more than {@code maxMergedRuns} is merged in several passes. */
    public ExternalSort(SpillFile file, int keyGroupCount, int maxMergedRuns) {
        this.file = file;
        this.maxMergedRuns = maxMergedRuns;
        for (int keyGroup = 0; keyGroup < keyGroupCount; keyGroup++) {
            runsByKeyGroup.add(new ArrayList<>());
        }
    }

    public int getKeyGroupCount() {
        return runsByKeyGroup.size();
    }

    synchronized void addRun(int keyGroup, Run run) {
        runsByKeyGroup.get(keyGroup).add(run);
    }

    /** The size of the records of a key group. */
    public synchronized long countBytes(int keyGroup) {
        return runsByKeyGroup.get(keyGroup).stream()
                .mapToLong(run -> run.extent.length())
                .sum();
    }

    /** The size of the buffers of {@link #openKeyGroup}. */
    public synchronized long computeMergeBytes(int keyGroup) {
        return (long) Math.min(maxMergedRuns, chainRuns(keyGroup).size()) * SpilledRun.READ_BYTES;
    }

    public RecordMerger openKeyGroup(int keyGroup) {
        List<SpilledRun> runs = chainRuns(keyGroup);
        while (runs.size() > maxMergedRuns) {
            List<SpilledRun> mergedRuns = new ArrayList<>();
            int start = 0;
            // Merges only as many runs as the limit requires.
            while (start < runs.size() - 1 && mergedRuns.size() + runs.size() - start > maxMergedRuns) {
                int excessCount = mergedRuns.size() + runs.size() - start - maxMergedRuns;
                int end = Math.min(runs.size(), start + Math.min(maxMergedRuns, excessCount + 1));
                SpilledRun merged = new SpilledRun(file);
                new RecordMerger(runs.subList(start, end)).drainTo(merged);
                mergedRuns.add(merged);
                start = end;
            }
            mergedRuns.addAll(runs.subList(start, runs.size()));
            runs = mergedRuns;
        }
        return new RecordMerger(runs);
    }

    /** Joins consecutive runs whose times do not overlap, such as all of a stage's key group. */
    private synchronized List<SpilledRun> chainRuns(int keyGroup) {
        List<Run> runs = runsByKeyGroup.get(keyGroup);
        runs.sort(Comparator.comparingLong(Run::producerRank));
        List<SpilledRun> chains = new ArrayList<>();
        long lastTime = Long.MAX_VALUE;
        for (Run run : runs) {
            if (run.firstTime < lastTime) {
                chains.add(new SpilledRun(file));
            }
            chains.get(chains.size() - 1).addExtent(run.extent);
            lastTime = run.lastTime;
        }
        return chains;
    }

    @Override
    public void close() {
        file.close();
    }
}
