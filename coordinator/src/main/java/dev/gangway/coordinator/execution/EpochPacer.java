package dev.gangway.coordinator.execution;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Chooses the length of epochs. Each epoch costs every member a round of messages, so a larger group gets longer ones,
 * and longer still if its members share one host's cores. When commits take over three times that long, more epochs
 * would only queue, so the interval stretches to keep about three in flight. See journal/epoch-length.md.
 */
final class EpochPacer {
    private static final int SMALL_GROUP_MEMBERS = 16;
    private static final long SMALL_GROUP_INTERVAL_MS = 10;
    private static final int LARGE_GROUP_MEMBERS = 150;
    private static final long LARGE_GROUP_INTERVAL_MS = 25;
    private static final long LARGE_GROUP_ON_ONE_HOST_INTERVAL_MS = 45;
    private static final long MAX_STRETCH_NS = TimeUnit.MILLISECONDS.toNanos(45);
    private static final int TARGET_EPOCHS_IN_FLIGHT = 3;

    /** A step per commit makes the interval follow the median commit, which a single pause hardly moves. */
    private static final int STEPS_PER_INTERVAL = 16;

    private final long minIntervalNs;
    private final long maxIntervalNs;
    private long intervalNs;

    /** {@code hosts} has the host of each member. A {@code fixedIntervalMs} of 0 lets the engine choose. */
    EpochPacer(List<String> hosts, long fixedIntervalMs) {
        minIntervalNs = TimeUnit.MILLISECONDS.toNanos(fixedIntervalMs > 0 ? fixedIntervalMs : chooseIntervalMs(hosts));
        maxIntervalNs = fixedIntervalMs > 0 ? minIntervalNs : minIntervalNs + MAX_STRETCH_NS;
        intervalNs = minIntervalNs;
    }

    long getIntervalNs() {
        return intervalNs;
    }

    long getIntervalMs() {
        return TimeUnit.NANOSECONDS.toMillis(intervalNs);
    }

    void recordCommit(long commitLatencyNs) {
        long stepNs =
                Long.signum(commitLatencyNs - TARGET_EPOCHS_IN_FLIGHT * intervalNs) * intervalNs / STEPS_PER_INTERVAL;
        intervalNs = Math.max(minIntervalNs, Math.min(maxIntervalNs, intervalNs + stepNs));
    }

    private static long chooseIntervalMs(List<String> hosts) {
        long maxHostMemberCount = Collections.max(hosts.stream()
                .collect(groupingBy(Function.identity(), counting()))
                .values());
        return Math.max(
                interpolateIntervalMs(hosts.size(), LARGE_GROUP_INTERVAL_MS),
                interpolateIntervalMs(maxHostMemberCount, LARGE_GROUP_ON_ONE_HOST_INTERVAL_MS));
    }

    private static long interpolateIntervalMs(long memberCount, long largeGroupIntervalMs) {
        return SMALL_GROUP_INTERVAL_MS
                + Math.max(0, memberCount - SMALL_GROUP_MEMBERS)
                        * (largeGroupIntervalMs - SMALL_GROUP_INTERVAL_MS)
                        / (LARGE_GROUP_MEMBERS - SMALL_GROUP_MEMBERS);
    }
}
