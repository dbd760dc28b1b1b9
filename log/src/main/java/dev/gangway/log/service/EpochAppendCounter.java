package dev.gangway.log.service;

import dev.gangway.log.replication.FlushPolicy;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Predicts which append is an epoch's last in one shard, so that they all share one flush and the last does not wait.
 * Under steady load the same members append once in every epoch. See journal/log-group-commit.md.
 */
final class EpochAppendCounter {
    /** A wrong prediction delays its epoch, and at a low rate the count varies at random. */
    static final int MIN_STABLE_COMMIT_COUNT = 4;

    private final NavigableMap<Long, Integer> appendCountsByEpoch = new TreeMap<>();

    private int expectedAppendCount;
    private int stableCommitCount;

    FlushPolicy recordAppend(long epoch) {
        int appendCount = appendCountsByEpoch.merge(epoch, 1, Integer::sum);
        if (stableCommitCount < MIN_STABLE_COMMIT_COUNT || appendCount > expectedAppendCount) {
            return FlushPolicy.AFTER_INTERVAL;
        }
        return appendCount == expectedAppendCount ? FlushPolicy.IMMEDIATE : FlushPolicy.AFTER_MAX_INTERVAL;
    }

    void recordCommit(long epoch) {
        int appendCount = appendCountsByEpoch.getOrDefault(epoch, 0);
        appendCountsByEpoch.headMap(epoch, true).clear();
        stableCommitCount =
                appendCount == expectedAppendCount ? Math.min(stableCommitCount + 1, MIN_STABLE_COMMIT_COUNT) : 1;
        expectedAppendCount = appendCount;
    }
}
