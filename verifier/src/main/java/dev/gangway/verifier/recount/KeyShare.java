package dev.gangway.verifier.recount;

import dev.gangway.verifier.format.Hashes;
import dev.gangway.verifier.job.Job;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The part of a recount that one of several processes performs: the rows of {@code topic} whose key falls into share
 * {@code index} of {@code count}. A share of a count topic deduplicates all ids, since the copies of one may have
 * window keys of different shares.
 *
 * @param topic null for all topics
 */
public record KeyShare(@Nullable String topic, int index, int count) {
    public static final KeyShare ALL = new KeyShare(null, 0, 1);

    private static final Pattern SYNTAX = Pattern.compile("(.+):(\\d{1,4})/(\\d{1,4})");

    public static KeyShare parseShare(String text) {
        Matcher matcher = SYNTAX.matcher(text);
        if (!matcher.matches() || Integer.parseInt(matcher.group(2)) >= Integer.parseInt(matcher.group(3))) {
            throw new IllegalArgumentException("--share=" + text + " is not TOPIC:INDEX/COUNT with INDEX < COUNT");
        }
        return new KeyShare(matcher.group(1), Integer.parseInt(matcher.group(2)), Integer.parseInt(matcher.group(3)));
    }

    /** Returns {@code job} without the row topics of other shares. */
    public Job selectStages(Job job) {
        if (topic == null) {
            return job;
        }
        if (topic.equals(job.getUniqueTopic())) {
            return job.replaceWindows(List.of());
        }
        if (job.findWindow(topic) == null) {
            throw new IllegalArgumentException("--share names topic=" + topic + ", not one of " + job.listRowTopics());
        }
        Job.Deduplicate deduplicate = job.deduplicate();
        return new Job(
                job.source(),
                deduplicate == null
                        ? null
                        : new Job.Deduplicate(deduplicate.keyFields(), deduplicate.retentionMs(), null),
                job.listWindows(topic),
                job.exceptionsTopic(),
                job.corrections(),
                job.history());
    }

    /** Mixes the hash again, so that the keys of a share spread evenly over its shards and tables. */
    boolean containsKey(long keyHash) {
        return count == 1 || Math.floorMod(Hashes.mixBits(keyHash), count) == index;
    }
}
