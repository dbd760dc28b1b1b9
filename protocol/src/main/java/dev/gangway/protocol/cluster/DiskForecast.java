package dev.gangway.protocol.cluster;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How long a log node's disk lasts.
 *
 * @param remainingMs at the recent growth, the time until the node has no space for some topic; null without growth
 * @param refusedTopicIds the input topics for which it has no space now
 * @param refusedJobIds the jobs for whose rows and state it has no space now
 * @param spareBytes the size of further replicas that it can store, and still have space for every topic
 */
public record DiskForecast(
        @Nullable Long remainingMs, List<Integer> refusedTopicIds, List<Long> refusedJobIds, long spareBytes) {
    public static final DiskForecast NONE = new DiskForecast(null, List.of(), List.of(), Long.MAX_VALUE);
}
