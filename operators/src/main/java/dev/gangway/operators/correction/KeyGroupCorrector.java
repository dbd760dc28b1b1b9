package dev.gangway.operators.correction;

import dev.gangway.operators.BatchSink;
import dev.gangway.operators.state.ChangelogRange;
import dev.gangway.operators.state.ChangelogReader;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.operators.window.BaseTotals;
import dev.gangway.operators.window.WindowKeyGroup;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.log.OutputPosition;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes the corrections of one window key group during one attempt. They are a function of its changelog, in a fixed
 * order: by round, key and window end. So a position identifies each, and no state outlives the attempt.
 *
 * <p>It only remembers between which times the changelog may have uncorrected entries. Once their round is durable, it
 * does a <b>run</b>, which covers several rounds if it lags, or a part of one if that exceeds its memory budget:
 *
 * <ol>
 *   <li>{@link LateKeyScan} finds the keys with late entries.
 *   <li>{@link HistoryScan} reads those keys' entries. Where it can, it takes the inner part of long windows from the key group's totals.
 *   <li>{@link KeyReplay} recounts one key after another.
 * </ol>
 */
public final class KeyGroupCorrector {
    /** The newest entries of each replayed window take this part of the budget. */
    private static final int REPLAY_DIVISOR = 8;

    private final CorrectionRules rules;
    private final int keyGroup;
    private final ChangelogRange.Source changelog;
    private final HistoryCache cache;
    private final @Nullable WindowKeyGroup liveState;
    private final BatchSink sink;
    private final MemoryAccount parentMemory;
    private final long maxBytes;
    private final ChangelogReader entry = new ChangelogReader();

    /** Every correction before it is written. While rounds are pending, its time is that of the first of them. */
    private OutputPosition position;

    private OutputPosition writtenPosition = OutputPosition.MIN;

    /** No later entry is correctable. */
    private long lastLateTime;

    /** The last key whose corrections are written. */
    private @Nullable LateKey correctedKey;

    private @Nullable Run run;
    private long correctionCount;

    /**
     * @param correctedThrough the corrections below this row time exist, or must not be written
     * @param observedFrom {@link #observeBatch} gets the entries from this time on
     * @param maxBytes the memory budget of the entries that a run keeps
     * @param liveState the key group's state, which is only read; null in a retired stage
     * @param cacheMemory the account that the member's {@link HistoryCache}s share
     */
    public KeyGroupCorrector(
            CorrectionRules rules,
            int keyGroup,
            long correctedThrough,
            long observedFrom,
            ChangelogRange.Source changelog,
            BatchSink sink,
            MemoryAccount parentMemory,
            long maxBytes,
            @Nullable WindowKeyGroup liveState,
            MemoryAccount cacheMemory) {
        this.rules = rules;
        this.keyGroup = keyGroup;
        this.changelog = changelog;
        cache = new HistoryCache(rules, changelog, cacheMemory);
        this.liveState = liveState;
        this.sink = sink;
        this.parentMemory = parentMemory;
        this.maxBytes = maxBytes;
        position = OutputPosition.atTime(rules.findRoundEnd(correctedThrough) - 1);
        boolean hasEarlierEntries = observedFrom > Watermarks.MIN && correctedThrough < Watermarks.MAX;
        lastLateTime = hasEarlierEntries ? observedFrom - 1 : Long.MIN_VALUE;
    }

    public long getCorrectionCount() {
        return correctionCount;
    }

    /** Gets each batch that the attempt writes to the changelog. */
    public void observeBatch(byte[] batch) {
        entry.wrapBatch(batch, 0, batch.length, Long.MIN_VALUE);
        while (!entry.hasOnlyEvenValues() && entry.readNextEntry()) {
            if (rules.isCorrectable(entry)) {
                if (!hasPendingRounds()) {
                    position =
                            OutputPosition.atTime(Math.max(position.time(), rules.findRoundEnd(entry.getTime()) - 1));
                }
                lastLateTime = entry.getTime();
            }
        }
    }

    /** If false, the observed entries need no further correction. */
    public boolean hasPendingRounds() {
        return lastLateTime >= getRoundEnd() - rules.getIntervalMs();
    }

    private long getRoundEnd() {
        return position.time() + 1;
    }

    /** The sink has exactly the corrections before the result, if the observed entries are all that precede it. */
    public OutputPosition getPosition() {
        return position;
    }

    /** A position from the last correction up to {@link #getPosition}. Unlike that, it is never beyond the watermark. */
    public OutputPosition getWrittenPosition() {
        return writtenPosition;
    }

    /** Frees the history that recent runs have not read. Returns false once none is left. */
    public boolean releaseHistory(long durableTime) {
        return cache.releaseSegments(durableTime);
    }

    /** Whether it holds memory for a run. */
    public boolean isRunning() {
        return run != null;
    }

    /** Whether {@link #writeCorrections} has work, if the changelog has every entry below {@code durableTime}. */
    public boolean isDue(long durableTime) {
        return hasPendingRounds() && getRoundEnd() <= durableTime;
    }

    /**
     * Does about {@code maxWork} of work. Requires {@link #isDue}.
     *
     * @return false if it could only wait for the changelog or the key group's state
     */
    public boolean writeCorrections(long durableTime, int maxWork) {
        if (run == null) {
            cache.releaseSegments(durableTime);
            run = new Run(Math.min(rules.findRoundStart(durableTime), rules.findRoundEnd(lastLateTime)));
        }
        WorkBudget work = new WorkBudget(maxWork);
        boolean isFinished = run.advanceRun(durableTime, work);
        writtenPosition = run.corrections.finishBatch();
        position = writtenPosition.time() == run.nextRoundEnd - 1
                ? writtenPosition
                : OutputPosition.atTime(run.nextRoundEnd - 1);
        if (isFinished) {
            run.memory.close();
            run = null;
        }
        return isFinished || work.isUsed();
    }

    private final class Run {
        final MemoryAccount memory = parentMemory.createChild();
        final CorrectionWriter corrections =
                new CorrectionWriter(rules, keyGroup, position, sink, () -> correctionCount++);

        /** The round of the next correction is at least this one. */
        long nextRoundEnd = getRoundEnd();

        private final LateKeyScan keyScan;
        private @Nullable List<LateKey> foundKeys;
        private @Nullable HistoryScan historyScan;
        private long scanEndTime;
        private boolean hasHistories;
        private @Nullable KeyReplay replay;
        private int keyIndex;

        Run(long endTime) {
            keyScan = new LateKeyScan(
                    rules,
                    changelog,
                    nextRoundEnd - rules.getIntervalMs(),
                    endTime,
                    correctedKey,
                    memory.createChild(),
                    maxBytes / 2);
        }

        /** Returns whether the run is finished. */
        boolean advanceRun(long durableTime, WorkBudget work) {
            if (foundKeys == null) {
                if (!keyScan.scanEntries(work)) {
                    return false;
                }
                foundKeys = keyScan.listKeys();
            }
            if (!foundKeys.isEmpty() && !replayKeys(foundKeys, durableTime, work)) {
                return false;
            }
            if (keyIndex == foundKeys.size()) {
                nextRoundEnd = keyScan.findNextRoundEnd();
            }
            return true;
        }

        /** Returns null while the key group's state is behind the windows of {@code lateKeys}. */
        private @Nullable HistoryScan startHistoryScan(List<LateKey> lateKeys) {
            List<TimeRange> ranges = List.of(rules.findFullRange(lateKeys));
            BaseTotals base = null;
            if (liveState != null) {
                long windowEnd = lateKeys.stream()
                        .mapToLong(LateKey::lastWindowEnd)
                        .reduce(liveState.getExactWindowEnd(), Math::max);
                List<TimeRange> edges =
                        rules.listEdgeRanges(lateKeys, windowEnd, liveState.findMaxLatenessMs(windowEnd));
                if (liveState.canCopyTotals(windowEnd)
                        && TimeRange.sumDurationsMs(edges) < TimeRange.sumDurationsMs(ranges)) {
                    if (liveState.getExactWindowEnd() != windowEnd) {
                        return null;
                    }
                    ranges = edges;
                    Stream<ByteBuffer> keys =
                            lateKeys.stream().map(LateKey::key).distinct();
                    base = liveState.copyTotals(keys.map(LateKey::copyBytes).toList(), memory);
                }
            }
            scanEndTime = ranges.get(ranges.size() - 1).toTime();
            return new HistoryScan(rules, cache, lateKeys, ranges, base, memory.createChild(), maxBytes / 2);
        }

        private boolean replayKeys(List<LateKey> lateKeys, long durableTime, WorkBudget work) {
            historyScan = historyScan == null ? startHistoryScan(lateKeys) : historyScan;
            if (historyScan == null || durableTime < scanEndTime) {
                return false;
            }
            hasHistories = hasHistories || historyScan.scanEntries(work);
            for (; hasHistories && keyIndex < historyScan.listKeys().size(); keyIndex++) {
                LateKey lateKey = lateKeys.get(keyIndex);
                nextRoundEnd = lateKey.roundEnd();
                if (replay == null) {
                    replay = new KeyReplay(rules, lateKey, historyScan, memory, maxBytes / REPLAY_DIVISOR, work);
                }
                if (!replay.writeCorrections(work, corrections)) {
                    return false;
                }
                replay = null;
                correctedKey = lateKey;
            }
            return hasHistories;
        }
    }
}
