package dev.gangway.operators.source;

import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.SourceBuilder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Jobs that deduplicate by {@code id}, count by {@code card} and read the event time from {@code time}. */
public final class SourceJobs {
    public static final long DISORDER_MS = 50;
    public static final long RETENTION_MS = 300_000;
    public static final long WINDOW_SIZE_MS = 10_000;

    private SourceJobs() {}

    public static JobSpec createJsonJob() {
        return createJob(null, JobSpec.Mode.LIVE, true);
    }

    public static JobSpec createAvroJob(String schema) {
        return createJob(schema, JobSpec.Mode.LIVE, true);
    }

    /** A job whose file has no {@code source.event_time}. */
    public static JobSpec createAppendTimeJob(@Nullable String schema) {
        return createJob(schema, JobSpec.Mode.LIVE, true, null);
    }

    public static JobSpec createJob(@Nullable String schema, JobSpec.Mode mode, boolean deduplicate) {
        return createJob(schema, mode, deduplicate, "time");
    }

    private static JobSpec createJob(
            @Nullable String schema, JobSpec.Mode mode, boolean deduplicate, @Nullable String eventTimeField) {
        JobSpec.Format format = schema == null ? JobSpec.Format.JSON : JobSpec.Format.AVRO;
        return new JobSpec(
                "job",
                1,
                1,
                1,
                new SourceBuilder("input", format)
                        .setSchema(schema)
                        .setEventTimeField(eventTimeField)
                        .setMaxOutOfOrdernessMs(DISORDER_MS)
                        .setFailoverTimeoutMs(45_000)
                        .setMode(mode)
                        .buildSource(),
                deduplicate ? new JobSpec.Deduplicate("id", RETENTION_MS, "unique") : null,
                List.of(new JobSpec.Window(
                        1, "card", List.of(WINDOW_SIZE_MS), List.of("count_10s"), 1, JobSpec.Emit.ON_EVENT, "counts")),
                "exceptions");
    }
}
