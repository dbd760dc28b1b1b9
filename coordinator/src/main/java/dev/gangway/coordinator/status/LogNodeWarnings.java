package dev.gangway.coordinator.status;

import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.protocol.control.NodeMessage;
import dev.gangway.protocol.job.Durations;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/** Describes what a log node's heartbeat says about its disk and its clock. */
final class LogNodeWarnings {
    private static final long DISK_WARNING_MS = TimeUnit.HOURS.toMillis(24);

    private LogNodeWarnings() {}

    static List<String> listWarnings(Metadata metadata, NodeMessage.LogHeartbeat heartbeat) {
        List<String> warnings = new ArrayList<>();
        Long remainingMs = heartbeat.disk().remainingMs();
        List<String> refusedTopics = heartbeat.disk().refusedTopicIds().stream()
                .map(metadata::findTopic)
                .filter(Objects::nonNull)
                .map(topic -> topic.info().name())
                .toList();
        if (!refusedTopics.isEmpty()) {
            warnings.add("its disk has no space for producers of " + String.join(", ", refusedTopics)
                    + "; lower a retention, delete a topic, or resume or cancel a job that pins input");
        } else if (remainingMs != null && remainingMs < DISK_WARNING_MS) {
            warnings.add("its disk lasts " + Durations.formatApproximately(remainingMs)
                    + " at the current growth; then producers are refused");
        }
        List<String> refusedJobs = heartbeat.disk().refusedJobIds().stream()
                .map(metadata::findJob)
                .filter(job -> job != null && !job.state().hasEnded())
                .map(job -> Objects.requireNonNull(job).spec().name())
                .toList();
        if (!refusedJobs.isEmpty()) {
            warnings.add("its disk has no space for the rows of job " + String.join(", ", refusedJobs)
                    + "; lower a retention or delete a topic");
        }
        long errorMs = heartbeat.findKnownClockErrorMs();
        if (errorMs != 0) {
            warnings.add("its clock is " + Durations.formatApproximately(Math.abs(errorMs))
                    + (errorMs > 0 ? " ahead of" : " behind")
                    + " the log's clock, which ignores a step that the producers do not share");
        }
        return warnings;
    }
}
