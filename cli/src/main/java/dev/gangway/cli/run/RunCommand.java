package dev.gangway.cli.run;

import static dev.gangway.cli.command.Help.EXAMPLE;

import dev.gangway.cli.command.CommandException;
import dev.gangway.protocol.job.JobFileException;
import dev.gangway.protocol.job.JobFileParser;
import dev.gangway.protocol.job.JobSpec;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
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

    @Override
    public Integer call() throws IOException, JobFileException {
        JobSpec job = LocalStages.createLocalJob(JobFileParser.parseJobFile(jobFile));
        try {
            runJob(job);
        } catch (InputFileException error) {
            throw CommandException.createUsageError(inputFile + ": " + error.getMessage());
        } catch (OutOfMemoryError error) {
            throw CommandException.createFailure(inputFile + " does not fit in memory; raise the heap with"
                    + " GANGWAY_JAVA_OPTIONS=-Xmx..., or submit the job to a cluster with source.mode: backfill");
        }
        return 0;
    }

    private void runJob(JobSpec job) throws IOException {
        PrintWriter stdout = spec.commandLine().getOut();
        RowPrinter printer = new RowPrinter(job, stdout);
        LocalStages stages = new LocalStages(job, printer);
        LocalSource source = new LocalSource(job, stages.getEventSink());
        InputFile.readRows(inputFile, job, source);
        if (!source.hasEvents()) {
            source.requireValidRows();
        }

        source.requireEpochTimes();
        stages.writeRows();
        stdout.flush();
        List<String> warnings = new ArrayList<>(source.listWarnings());
        warnings.addAll(printer.listWarnings());
        for (String warning : warnings) {
            spec.commandLine().getErr().println("gangway: " + inputFile + ": " + warning);
        }
    }
}
