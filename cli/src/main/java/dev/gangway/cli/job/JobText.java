package dev.gangway.cli.job;

import dev.gangway.cli.command.DataLossText;
import dev.gangway.cli.command.IncidentText;
import dev.gangway.cli.command.Table;
import dev.gangway.operators.plan.StateEstimate;
import dev.gangway.protocol.admin.JobMetrics;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.admin.StatusText;
import dev.gangway.protocol.admin.Succession;
import dev.gangway.protocol.admin.Timeliness;
import dev.gangway.protocol.admin.UpdatePlan;
import dev.gangway.protocol.cluster.RecordCounts;
import dev.gangway.protocol.job.ByteSize;
import dev.gangway.protocol.job.Corrections;
import dev.gangway.protocol.job.Durations;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.log.WatermarkHold;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The readable form of jobs. */
final class JobText {
    private static final String UNKNOWN = "unknown";

    private JobText() {}

    static String formatState(JobStatus job) {
        return job.state() + (job.reason().isEmpty() ? "" : " (" + job.reason() + ")");
    }

    /** The state after a command, and the limits of the job's rows. */
    static String formatOutcome(JobStatus job) {
        return "Job " + job.name() + " is " + formatState(job) + "."
                + describeRenamedCorrections(job)
                + listSwitches(job).stream()
                        .map(line -> "\nSwitch: " + line + ".")
                        .collect(Collectors.joining())
                + job.coverage().stream()
                        .map(limit -> "\nCoverage: " + limit.detail() + ".")
                        .collect(Collectors.joining());
    }

    /** The last change of each topic's definition. */
    private static List<String> listSwitches(JobStatus job) {
        Map<String, Long> endsMsByTopic = new TreeMap<>();
        job.history()
                .formerWindows()
                .forEach(former -> endsMsByTopic.put(former.window().output(), former.throughMs()));
        List<String> lines = new ArrayList<>();
        endsMsByTopic.forEach((topic, endMs) -> {
            if (endMs < Watermarks.MAX) {
                lines.add("the former definition of " + topic + " ends at window_end " + endMs + " ("
                        + formatWatermark(endMs) + ")");
            }
        });
        return lines;
    }

    private static String describeRenamedCorrections(JobStatus job) {
        Corrections corrections = job.corrections();
        String defaultTopic = Corrections.createDefault(job.name(), null).outputTopic();
        return corrections == null
                        || corrections.explicitOutput()
                        || job.predecessor() != null
                        || corrections.outputTopic().equals(defaultTopic)
                ? ""
                : "\nIts corrections are in topic " + corrections.outputTopic() + ", because " + defaultTopic
                        + " was in use.";
    }

    static String formatChanges(UpdatePlan plan) {
        return plan.changes().isEmpty()
                ? "No changes to job " + plan.name() + "."
                : "Changes to job " + plan.name() + ":\n  " + String.join("\n  ", plan.changes());
    }

    static String formatSpec(JobSpec spec) {
        Table stages = new Table("STAGE", "KEY", "TOPIC")
                .addRow("source", null, spec.source().topic());
        if (spec.deduplicate() != null) {
            stages.addRow(
                    "deduplicate",
                    spec.deduplicate().describeKey(),
                    spec.deduplicate().outputTopic());
        }
        spec.windows().forEach(window -> stages.addRow("window", window.describeKey(), window.outputTopic()));
        return "Job %s is valid. It needs %d slots: %s%d stages with parallelism %d.\n\n%s"
                .formatted(
                        spec.name(),
                        (long) spec.replicas() * spec.countStages() * spec.parallelism(),
                        spec.replicas() > 1 ? spec.replicas() + " copies of " : "",
                        spec.countStages(),
                        spec.parallelism(),
                        stages);
    }

    static String formatList(List<JobStatus> jobs) {
        Table table = new Table("NAME", "STATE", "RESULTS", "TASKS", "RESTARTS", "COMMITTED WATERMARK", "REASON");
        for (JobStatus job : jobs) {
            table.addRow(
                    job.name(),
                    job.state(),
                    formatVerdict(job),
                    job.runningTasks(),
                    job.restartCount(),
                    formatWatermark(job.committedWatermark()),
                    job.timeliness().state() == Timeliness.State.DELAYED
                            ? job.timeliness().cause()
                            : job.warnings().isEmpty()
                                    ? job.reason()
                                    : job.warnings().get(0));
        }
        return table.toString();
    }

    static String formatStatus(JobStatus job) {
        Table summary = new Table().addRow("Results:", formatTimeliness(job));
        job.warnings().forEach(warning -> summary.addRow("Warning:", warning));
        summary.addRow("Job:", job.name())
                .addRow("State:", formatState(job))
                .addRow("Input topic:", job.inputTopic())
                .addRow(
                        "Tasks:",
                        job.runningTasks() + " on "
                                + StatusText.formatCount(job.workers().size(), "worker"))
                .addRow("Parallelism:", job.parallelism() + " of " + job.requestedParallelism())
                .addRow("Attempt:", job.attempt())
                .addRow("Committed epoch:", job.committedEpoch())
                .addRow("Committed watermark:", formatWatermark(job.committedWatermark()));
        if (job.corrections() != null) {
            summary.addRow("Corrections topic:", job.corrections().outputTopic());
            if (job.metrics() != null) {
                summary.addRow("Corrections:", formatMeasurement("%,d in this attempt", job.correctionCount()));
            }
        }
        if (job.startMs() != null) {
            summary.addRow("Rows from:", formatWatermark(job.startMs()));
        }
        for (Succession succession : Arrays.asList(job.predecessor(), job.successor())) {
            if (succession != null) {
                summary.addRow(
                        "Succession:",
                        DataLossText.formatSuccession(
                                succession,
                                succession.equals(job.predecessor())
                                        && !job.coverage().isEmpty()));
            }
        }
        listSwitches(job).forEach(line -> summary.addRow("Switch:", line));
        job.coverage().forEach(limit -> summary.addRow("Coverage:", limit.detail()));
        JobStatus.WatermarkHolder holder = job.watermarkHolder();
        if (holder != null) {
            WatermarkHold hold = holder.hold();
            String wait = hold == null
                    ? ""
                    : ", which has waited since " + formatWatermark(hold.sinceMs()) + " for " + hold.describeWait();
            summary.addRow(
                    hold == null ? "Smallest watermark:" : "Watermark held by:",
                    "partition " + holder.partition() + " on " + holder.worker() + wait);
        }
        summary.addRow("Records:", formatTotals(job.totals()));
        job.absentFields().forEach(field -> summary.addRow("Absent field:", "no record has had a value in " + field));
        if (job.metrics() != null) {
            addMetrics(summary, job.metrics());
        }
        Double backfillRatio = job.backfillRatio() == null && job.metrics() != null
                ? job.metrics().backfillRatio()
                : job.backfillRatio();
        if (backfillRatio != null) {
            summary.addRow("Backfill:", (int) (100 * backfillRatio) + "% of the records have their rows");
        }
        Table stages = new Table("STAGE", "KEY", "OUTPUT TOPIC", "ROWS IN THIS ATTEMPT");
        job.stages()
                .forEach(stage -> stages.addRow(stage.kind(), stage.keyField(), stage.outputTopic(), stage.rowCount()));
        return summary + "\n\n" + stages + (job.copies().size() > 1 ? "\n\n" + formatCopies(job) : "")
                + (job.recentRestarts().isEmpty() ? "" : "\n\n" + formatRestarts(job))
                + IncidentText.formatIncidents(job.incidents());
    }

    /** Coverage and absent fields have their own rows, but also qualify the verdict. */
    private static String formatVerdict(JobStatus job) {
        int warningCount = job.warnings().size()
                + job.coverage().size()
                + job.absentFields().size();
        return job.timeliness().formatSummary()
                + (warningCount == 0 ? "" : " with " + StatusText.formatCount(warningCount, "warning"));
    }

    private static String formatTimeliness(JobStatus job) {
        Timeliness timeliness = job.timeliness();
        Long lagMs = timeliness.lagMs();
        return formatVerdict(job)
                + (lagMs == null ? "" : ", " + Durations.formatApproximately(lagMs) + " behind the log's clock")
                + (timeliness.cause().isEmpty() ? "" : ": " + timeliness.cause());
    }

    private static String formatTotals(RecordCounts totals) {
        return String.format(
                Locale.ROOT,
                "%,d on time, %,d late, %,d expired, %,d future, %,d malformed; %,d duplicates",
                totals.valid() - totals.late(),
                totals.late(),
                totals.expired(),
                totals.future(),
                totals.malformed(),
                totals.duplicate());
    }

    private static String formatMeasurement(String format, @Nullable Number value) {
        return value == null ? UNKNOWN : String.format(Locale.ROOT, format, value);
    }

    private static void addMetrics(Table summary, JobMetrics metrics) {
        JobMetrics.Latency latency = metrics.outputLatency();
        Long stateBytes = metrics.stateBytes();
        summary.addRow(
                        "Input:",
                        formatMeasurement("%,.0f", metrics.recordsPerSecond()) + " records/s, lag "
                                + formatMeasurement("%,d records", metrics.inputLag()))
                .addRow(
                        "Output latency:",
                        latency == null
                                ? UNKNOWN
                                : String.format(
                                        Locale.ROOT, "P50 %.0f ms, P99 %.0f ms", latency.p50Ms(), latency.p99Ms()))
                .addRow("Steps, P50/P99 ms:", metrics.stepLatencies().isEmpty() ? UNKNOWN : formatSteps(metrics))
                .addRow("State size:", stateBytes == null ? UNKNOWN : ByteSize.formatBytes(stateBytes));
        if (metrics.coveringOutOfOrdernessMs() != null) {
            summary.addRow(
                    "Late events:",
                    "max_out_of_orderness: " + metrics.coveringOutOfOrdernessMs()
                            + "ms would have covered those of this attempt");
        }
    }

    private static String formatSteps(JobMetrics metrics) {
        return metrics.stepLatencies().entrySet().stream()
                .map(step -> String.format(
                        Locale.ROOT,
                        "%s %.0f/%.0f",
                        step.getKey(),
                        step.getValue().p50Ms(),
                        step.getValue().p99Ms()))
                .collect(Collectors.joining(", "));
    }

    private static Table formatCopies(JobStatus job) {
        Table copies = new Table("COPY", "STATE", "CURRENT", "TASKS", "WORKERS", "RESTARTS", "WATERMARK");
        for (JobStatus.Copy copy : job.copies()) {
            copies.addRow(
                    copy.index(),
                    copy.state(),
                    copy.current() ? "yes" : "no",
                    copy.runningTasks(),
                    copy.workers().size(),
                    copy.restartCount(),
                    formatWatermark(copy.emittedWatermark()));
        }
        return copies;
    }

    private static Table formatRestarts(JobStatus job) {
        Table restarts = new Table("RESTART TIME", "KIND", "NODE", "STALL", "PHASES (MS)", "CAUSE");
        for (JobStatus.Restart restart : job.recentRestarts()) {
            restarts.addRow(
                    Instant.ofEpochMilli(restart.timeMs()),
                    restart.planned() ? "planned" : "failure",
                    restart.node(),
                    restart.stallMs() == null ? null : restart.stallMs() + " ms",
                    restart.phases() == null ? null : restart.phases().formatDurations(),
                    restart.cause());
        }
        return restarts;
    }

    private static String formatWatermark(long watermark) {
        if (watermark <= Watermarks.MIN) {
            return "none";
        }
        return watermark >= Watermarks.MAX
                ? "end of input"
                : Instant.ofEpochMilli(watermark).toString();
    }

    static String formatEstimate(StateEstimate estimate) {
        Table table = new Table("STAGE", "TOPIC", "MEMORY FOR ALL STATE", "LEAST MEMORY", "LOG, PER REPLICA");
        for (StateEstimate.Stage stage : estimate.stages()) {
            table.addRow(
                    stage.kind(),
                    stage.output(),
                    ByteSize.formatBytes(stage.residentBytes()),
                    ByteSize.formatBytes(stage.minMemoryBytes()),
                    ByteSize.formatBytes(stage.logBytes()));
        }
        return """
                State at %,d events/s with %s, for UUID ids and integer keys:

                %s

                State that exceeds half of the workers' memory moves to the log. Give them at least twice the least memory.\
                """.formatted(
                        estimate.rate(),
                        estimate.keyCount() == null
                                ? "a new key in each event"
                                : "%,d keys in each window stage".formatted(estimate.keyCount()),
                        table);
    }
}
