package dev.gangway.coordinator.metadata;

import java.nio.ByteBuffer;
import java.util.List;

/**
 * The jobs, as log nodes store them. A changelog keeps only the state of a job's recent commits, so
 * a job cannot continue from its commit in an old backup of the metadata.
 */
public record JobBackup(List<Job> jobs) {
    public static ByteBuffer encodeJobs(Metadata metadata) {
        return ByteBuffer.wrap(MetadataCodec.encodeValue(new JobBackup(metadata.getCopiesAndFills().stream()
                .map(job -> job.state().hasEnded() ? job.withoutCheckpoints() : job)
                .toList())));
    }

    public static List<Job> decodeJobs(ByteBuffer encoded) {
        byte[] bytes = new byte[encoded.remaining()];
        encoded.duplicate().get(bytes);
        return MetadataCodec.decodeValue(bytes, JobBackup.class).jobs();
    }
}
