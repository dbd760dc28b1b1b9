package dev.gangway.cli.job;

import static dev.gangway.cli.command.Help.EXAMPLE;

import dev.gangway.cli.command.StandardOutput;
import dev.gangway.commandsupport.CommandException;
import dev.gangway.localrun.InputFileException;
import dev.gangway.localrun.LocalJob;
import dev.gangway.localrun.RunResources;
import dev.gangway.protocol.job.JobFileException;
import dev.gangway.protocol.job.JobFileParser;
import dev.gangway.protocol.job.JobSpec;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code job run} command. */
@Command(
        name = "run",
        description = "Run a job over a JSON Lines or CSV file, without a cluster. Rows may be in any order. Prints one"
                + " JSON object for each output row.",
        footer = EXAMPLE + "job run examples/card-velocity.yaml --input examples/authorizations.csv")
public final class RunCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Parameters(paramLabel = "FILE", description = "The job file.")
    private Path jobFile;

    @Option(
            names = "--input",
            required = true,
            paramLabel = "DATA",
            description = "A JSON Lines file, or a CSV file with a header, in UTF-8, optionally compressed with gzip.")
    private Path inputFile;

    @Option(names = "--json", description = "Has no effect: the output is always JSON.")
    boolean json;

    @Option(
            names = "--temp-dir",
            paramLabel = "DIR",
            defaultValue = "${env:TMPDIR:-${sys:java.io.tmpdir}}",
            description = "Where a large input is sorted. Default: $$TMPDIR, or else /tmp.")
    private Path temporaryDirectory;

    @Override
    public Integer call() throws IOException, JobFileException {
        JobSpec job = JobFileParser.parseJobFile(jobFile);
        PrintWriter stdout = spec.commandLine().getOut();
        try {
            RunResources resources = RunResources.createForHost(temporaryDirectory);
            for (String warning :
                    LocalJob.runJob(job, inputFile, resources, lines -> StandardOutput.writeLines(stdout, lines))) {
                spec.commandLine().getErr().println("gangway: " + inputFile + ": " + warning);
            }
        } catch (InputFileException error) {
            throw CommandException.createUsageError(inputFile + ": " + error.getMessage());
        } catch (OutOfMemoryError error) {
            throw CommandException.createFailure(
                    "the heap is too small for the ids and windows of " + inputFile
                            + "; raise it with GANGWAY_JAVA_OPTIONS=-Xmx..., or submit the job to a cluster with source.mode: backfill");
        }
        return 0;
    }
}
