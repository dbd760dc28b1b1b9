package dev.gangway.simulation.check;

import static dev.gangway.simulation.Invariants.require;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.admin.Succession;
import dev.gangway.runtime.SuccessorNames;
import dev.gangway.simulation.client.History;
import dev.gangway.verifier.recount.LogRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;

/**
 * Reads topics as the manual tells a consumer to: an old topic up to the start of the overlap, and then its successor. The
 * result must equal the output of one job that has read the surviving input.
 */
public final class SplicedTopics {
    private SplicedTopics() {}

    /** Returns {@code history} with the spliced rows under the original topics' names, at new offsets. */
    public static History spliceTopics(History history, List<JobStatus> jobs) {
        History spliced = new History();
        spliced.addRecords(history);
        List<JobStatus> newestFirst = jobs.stream()
                .filter(job -> job.successor() != null)
                .sorted(Comparator.comparingLong(JobStatus::submittedAtMs)
                        .thenComparingInt(job -> SuccessorNames.readNumber(job.name()))
                        .reversed())
                .toList();
        for (JobStatus job : newestFirst) {
            Succession succession = job.successor();
            succession.topics().forEach((oldTopic, newTopic) -> {
                boolean hasWindowEnds = oldTopic.contains("-corrections")
                        || job.history().formerWindows().stream()
                                .anyMatch(former ->
                                        oldTopic.equals(former.window().output()))
                        || job.stages().stream()
                                .anyMatch(
                                        stage -> stage.kind().equals("window") && oldTopic.equals(stage.outputTopic()));
                spliceTopic(spliced, succession, oldTopic, newTopic, hasWindowEnds ? 1 : 0, findStartMs(job, jobs));
            });
        }
        return spliced;
    }

    /** A later successor may start before an earlier one. */
    private static long findStartMs(JobStatus job, List<JobStatus> jobs) {
        return jobs.stream()
                .filter(other -> other.name().equals(job.successor().successor()) && other.successor() != null)
                .mapToLong(other -> findStartMs(other, jobs))
                .reduce(job.successor().overlapFromMs(), Math::min);
    }

    private static void spliceTopic(
            History history, Succession succession, String oldTopic, String newTopic, int timeLagMs, long startMs) {
        List<LogRecord> rows = new ArrayList<>();
        for (LogRecord row : history.listRecords(oldTopic)) {
            long timeMs = row.timestampMs() - timeLagMs;
            require(
                    timeMs <= succession.overlapUntilMs(),
                    "%s has a row at %d, after %s",
                    oldTopic,
                    timeMs,
                    succession);
            history.getPartition(oldTopic, row.partition()).remove(row.offset());
            if (timeMs < startMs) {
                rows.add(row);
            }
        }
        for (LogRecord row : history.listRecords(newTopic)) {
            rows.add(oldTopic.contains("-corrections") ? renameRowTopic(row, succession) : row);
        }
        for (LogRecord row : rows) {
            NavigableMap<Long, LogRecord> partition = history.getPartition(oldTopic, row.partition());
            long offset = partition.size();
            partition.put(
                    offset,
                    new LogRecord(oldTopic, row.partition(), offset, row.timestampMs(), row.key(), row.value()));
        }
    }

    private static LogRecord renameRowTopic(LogRecord correction, Succession succession) {
        String value = new String(correction.value(), UTF_8);
        for (Map.Entry<String, String> names : succession.topics().entrySet()) {
            value = value.replace('"' + names.getValue() + '"', '"' + names.getKey() + '"');
        }
        return new LogRecord(
                correction.topic(),
                correction.partition(),
                correction.offset(),
                correction.timestampMs(),
                correction.key(),
                value.getBytes(UTF_8));
    }
}
