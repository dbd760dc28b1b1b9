package dev.gangway.localrun;

import dev.gangway.commandsupport.TextInput;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.plan.JobPlan;
import dev.gangway.operators.stage.Stage;
import dev.gangway.protocol.job.AvroSchemas;
import dev.gangway.protocol.job.Decoding;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.SourceBuilder;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.ZipException;
import org.apache.avro.Schema;

/**
 * Executes the plan of a job over a file, one stage after another. The input of each stage is sorted first, so a key
 * group needs only the state that it would have in a cluster, and no key group waits for another.
 */
public final class LocalJob {
    private LocalJob() {}

    /**
     * Returns the warnings. No row is printed before the whole file is read.
     *
     * @param output receives whole lines of UTF-8
     * @throws InputFileException if the file cannot be used
     */
    public static List<String> runJob(JobSpec fileJob, Path file, RunResources resources, Consumer<ByteWriter> output)
            throws IOException {
        try (InputStream bytes = openFile(file);
                InputStream input = openText(bytes, file)) {
            ChunkReader reader = new ChunkReader(input, resources.chunkBytes());
            try (InputFormat format = InputFormat.detectFormat(reader, createLocalJob(fileJob, 1), resources)) {
                JobSpec job = createLocalJob(fileJob, reader.hasOneChunkAtMost() ? 1 : RunResources.KEY_GROUP_COUNT);
                return runPlan(job, reader, format, resources, output);
            }
        }
    }

    private static List<String> runPlan(
            JobSpec job, ChunkReader reader, InputFormat format, RunResources resources, Consumer<ByteWriter> output)
            throws IOException {
        JobPlan plan = JobPlan.compileJob(job);
        try (FileShuffle shuffle = new FileShuffle(plan, resources)) {
            SourceSummary summary = new SourceRun(job, plan, shuffle, format).readRows(reader, resources.threadCount());
            RowFormats formats = new RowFormats(job);
            for (Stage stage : plan.listStages()) {
                if (plan.getKeyGroupCount() > 1) {
                    // Almost nothing is live between two stages, so this is cheap, and the next one reuses the same
                    // memory.
                    System.gc();
                }
                new StageRun(stage, shuffle, formats, resources).printRows(output);
            }
            List<String> warnings = new ArrayList<>(summary.listWarnings(job));
            warnings.addAll(formats.listWarnings());
            return warnings;
        }
    }

    private static InputStream openFile(Path file) throws IOException {
        if (Files.isDirectory(file)) {
            throw new InputFileException(0, "expected a file; found a directory");
        }
        return TextInput.openFile(file);
    }

    private static InputStream openText(InputStream bytes, Path file) throws IOException {
        try {
            return TextInput.openUtf8Stream(bytes, file.toString());
        } catch (ZipException error) {
            throw InputFileException.describeDamagedGzip();
        }
    }

    /** {@code job} as a backfill with {@code keyGroupCount} key groups. */
    private static JobSpec createLocalJob(JobSpec job, int keyGroupCount) {
        JobSpec.Source source = job.source();
        JobSpec.Source localSource = new SourceBuilder(source)
                .setSchema(source.schema() == null ? null : allowMissingKeys(job, source.schema()))
                .setDecoding(Decoding.CURRENT)
                .setMode(JobSpec.Mode.BACKFILL)
                .setStartFromMs(JobSpec.Source.EARLIEST)
                .buildSource();
        return new JobSpec(
                job.name(), 1, 1, keyGroupCount, localSource, job.deduplicate(), job.windows(), job.exceptionsTopic());
    }

    /** A row without a window's key concerns only that stage, although the job's schema cannot encode it. */
    private static String allowMissingKeys(JobSpec job, String schemaText) {
        Schema schema = AvroSchemas.parseSchema(schemaText);
        List<Schema.Field> fields = new ArrayList<>();
        for (Schema.Field field : schema.getFields()) {
            boolean isWindowKey = job.windows().stream().anyMatch(window -> window.usesKeyField(field.name()));
            fields.add(AvroSchemas.copyField(
                    field,
                    isWindowKey && !field.schema().isUnion()
                            ? Schema.createUnion(field.schema(), Schema.create(Schema.Type.NULL))
                            : field.schema()));
        }
        return AvroSchemas.replaceFields(schema, fields).toString();
    }
}
