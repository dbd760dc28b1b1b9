package dev.gangway.coordinator.metadata;

import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.job.JobSpec;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The jobs, as log nodes store them. A changelog keeps only the state of a job's recent commits, so
 * a job cannot continue from its commit in an old backup of the metadata.
 */
public record JobBackup(List<Job> jobs) {
    public static ByteBuffer encodeJobs(Metadata metadata) {
        return ByteBuffer.wrap(MetadataCodec.encodeValue(new JobBackup(metadata.getCopiesAndFills().stream()
                .map(job -> needsCheckpoints(job) ? job : job.withoutCheckpoints())
                .toList())));
    }

    /** A finished backfill needs its end offsets to continue as a live job. */
    private static boolean needsCheckpoints(Job job) {
        return !job.state().hasEnded()
                || (job.state() == JobState.FINISHED && job.spec().source().mode() == JobSpec.Mode.BACKFILL);
    }

    public static List<Job> decodeJobs(ByteBuffer encoded) {
        byte[] bytes = new byte[encoded.remaining()];
        encoded.duplicate().get(bytes);
        return MetadataCodec.decodeValue(bytes, JobBackup.class).jobs();
    }
}
