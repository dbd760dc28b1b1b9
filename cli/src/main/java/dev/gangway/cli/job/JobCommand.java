package dev.gangway.cli.job;

import static dev.gangway.cli.command.Help.EXAMPLE;
import static dev.gangway.protocol.admin.AdminClient.createRequestId;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.gangway.cli.cluster.ClusterTarget;
import dev.gangway.cli.command.Output;
import dev.gangway.commandsupport.CommandException;
import dev.gangway.operators.plan.StateEstimate;
import dev.gangway.protocol.admin.AdminClient;
import dev.gangway.protocol.admin.AdminJson;
import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.admin.UpdatePlan;
import dev.gangway.protocol.job.JobFileException;
import dev.gangway.protocol.job.JobFileParser;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.worker.state.SpillPolicy;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code job} commands. */
@Command(
        name = "job",
        subcommands = {QueryCommand.class, RunCommand.class},
        description = "Submit, inspect and change jobs.",
        footer = EXAMPLE + "job submit --dir /tmp/gangway examples/card-velocity.yaml")
public final class JobCommand {
    /** The parameter that names a job file. */
    static final class JobFile {
        @Parameters(paramLabel = "FILE", description = "The job file.")
        private Path path;

        JobSpec parseSpec() throws JobFileException {
            return JobFileParser.parseJobFile(path);
        }

        AdminRequest.UpdateJob createUpdateRequest(boolean discardState) throws JobFileException {
            Map<String, Integer> linesByPath = new TreeMap<>();
            JobSpec spec = JobFileParser.parseJobFile(path, linesByPath);
            return new AdminRequest.UpdateJob(createRequestId(), spec, List.copyOf(linesByPath.keySet()), discardState);
        }
    }

    /** The parameter that names a submitted job. */
    static final class JobName {
        @Parameters(paramLabel = "NAME", description = "The job's name.")
        private String name;

        AdminRequest.ChangeJob createRequest() {
            return new AdminRequest.ChangeJob(createRequestId(), name);
        }
    }

    @Command(
            name = "validate",
            description = "Check a job file without a cluster, and show its stages. With --rate, estimate its state.",
            footer = EXAMPLE + "job validate examples/card-month.yaml --rate 4000 --keys 500000000")
    void validateJob(
            @Mixin JobFile file,
            @Option(names = "--rate", paramLabel = "N", description = "Events per second.") @Nullable Long rate,
            @Option(
                            names = "--keys",
                            paramLabel = "N",
                            description = "Distinct keys of each window stage (default: one for each event).")
                    @Nullable
                    Long keyCount,
            @Mixin Output output)
            throws JobFileException {
        if (rate == null ? keyCount != null : rate < 1 || (keyCount != null && keyCount < 1)) {
            throw CommandException.createUsageError(
                    "an estimate needs --rate, and --rate=" + rate + " and --keys=" + keyCount + " must be positive");
        }
        JobSpec spec = file.parseSpec();
        if (rate == null) {
            output.printResult(spec, () -> JobText.formatSpec(spec));
            return;
        }
        StateEstimate estimate = StateEstimate.estimateState(spec, rate, keyCount, SpillPolicy.DEFAULT.minHistoryMs());
        ObjectNode result = AdminJson.createMapper().valueToTree(spec);
        output.printResult(
                result.putPOJO("estimate", estimate),
                () -> JobText.formatSpec(spec) + "\n\n" + JobText.formatEstimate(estimate));
    }

    @Command(
            name = "submit",
            description = "Create the output topics and return when the job runs. Exit code 3 if it cannot get all of"
                    + " its slots.",
            footer = EXAMPLE + "job submit --dir /tmp/gangway examples/card-velocity.yaml")
    void submitJob(@Mixin ClusterTarget target, @Mixin JobFile file, @Mixin Output output)
            throws IOException, JobFileException {
        var request = new AdminRequest.SubmitJob(createRequestId(), file.parseSpec());
        printState(target.createClient().submitJob(request), output);
    }

    @Command(
            name = "status",
            description = "Show a job's state, its reason, progress and recent restarts.",
            footer = EXAMPLE + "job status --dir /tmp/gangway card-velocity --json")
    void printStatus(@Mixin ClusterTarget target, @Mixin JobName job, @Mixin Output output) throws IOException {
        JobStatus status = target.createClient().getJobStatus(job.name);
        output.printResult(status, () -> JobText.formatStatus(status));
    }

    @Command(name = "list", description = "List the jobs.", footer = EXAMPLE + "job list --dir /tmp/gangway")
    void listJobs(@Mixin ClusterTarget target, @Mixin Output output) throws IOException {
        List<JobStatus> jobs = target.createClient().listJobs();
        output.printResult(jobs, () -> JobText.formatList(jobs));
    }

    @Command(
            name = "update",
            description =
                    "Change a job's parallelism, add or remove window stages, or append optional fields to its schema."
                            + " State and output topics stay.",
            footer = EXAMPLE + "job update --dir /tmp/gangway card-velocity.yaml")
    void updateJob(
            @Mixin ClusterTarget target,
            @Mixin JobFile file,
            @Option(names = "--dry-run", description = "Check the update and print its changes, but make none.")
                    boolean dryRun,
            @Option(
                            names = "--discard-state",
                            description =
                                    "Allow discarding window state that retained input cannot compute again. That cannot be undone.")
                    boolean discardState,
            @Mixin Output output)
            throws IOException, JobFileException {
        var request = file.createUpdateRequest(discardState);
        AdminClient client = target.createClient();
        UpdatePlan plan = client.planUpdate(request);
        if (dryRun) {
            output.printResult(plan, () -> JobText.formatChanges(plan) + "\nThis was a dry run: nothing was changed.");
            return;
        }
        JobStatus status = client.updateJob(request);
        ObjectNode result = AdminJson.createMapper().valueToTree(status);
        output.printResult(
                result.putPOJO("changes", plan.changes()),
                () -> JobText.formatChanges(plan) + "\n" + JobText.formatOutcome(status));
    }

    @Command(
            name = "suspend",
            description = "Free a job's slots. State, offsets and output topics stay.",
            footer = EXAMPLE + "job suspend --dir /tmp/gangway card-velocity")
    void suspendJob(@Mixin ClusterTarget target, @Mixin JobName job, @Mixin Output output) throws IOException {
        printState(target.createClient().suspendJob(job.createRequest()), output);
    }

    @Command(
            name = "resume",
            description = "Continue a suspended or failed job from its last committed epoch.",
            footer = EXAMPLE + "job resume --dir /tmp/gangway card-velocity")
    void resumeJob(@Mixin ClusterTarget target, @Mixin JobName job, @Mixin Output output) throws IOException {
        printState(target.createClient().resumeJob(job.createRequest()), output);
    }

    @Command(
            name = "cancel",
            description = "End a job and discard its state. Committed output stays.",
            footer = EXAMPLE + "job cancel --dir /tmp/gangway card-velocity")
    void cancelJob(@Mixin ClusterTarget target, @Mixin JobName job, @Mixin Output output) throws IOException {
        printState(target.createClient().cancelJob(job.createRequest()), output);
    }

    private static void printState(JobStatus status, Output output) {
        output.printResult(status, () -> JobText.formatOutcome(status));
    }
}
