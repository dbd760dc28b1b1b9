package dev.gangway.verifier.verify;

import dev.gangway.verifier.job.Job;
import dev.gangway.verifier.job.JobReader;
import dev.gangway.verifier.recount.RecountResult;
import dev.gangway.verifier.recount.Violation;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Looks up a job's Avro schema before the recount, and again if the recount finds a mismatch. */
final class JobSchemaCheck implements JobReader.SchemaLookup {
    private final JobReader.SchemaLookup cluster;

    /** Null until the first lookup. A JSON job and {@code --job-status} need none. */
    private @Nullable String jobName;

    private boolean hasInitialSchema;

    JobSchemaCheck(JobReader.SchemaLookup cluster) {
        this.cluster = cluster;
    }

    @Override
    public @Nullable String findSchema(String name) {
        jobName = name;
        String schema = cluster.findSchema(name);
        hasInitialSchema = schema != null;
        return schema;
    }

    /** Adds {@code UNVERIFIABLE_SCHEMA} to a mismatch if the job may read another schema than {@code source} has. */
    RecountResult qualifyResult(Job.Source source, RecountResult result) throws IOException {
        if (jobName == null || !result.provesMismatch()) {
            return result;
        }
        String schema = cluster.findSchema(jobName);
        if (schema == null ? hasInitialSchema : JobReader.parseSchema(schema).equals(source.schema())) {
            return result;
        }
        return result.addMissingFact(
                Violation.UNVERIFIABLE_SCHEMA,
                source.topic(),
                schema == null
                        ? "the cluster did not return the schema of job=" + jobName + "; pass --job-status"
                        : "job=" + jobName + " reads another schema than the recount used; run verify again");
    }
}
