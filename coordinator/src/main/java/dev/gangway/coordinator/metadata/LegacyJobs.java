package dev.gangway.coordinator.metadata;

import dev.gangway.protocol.cluster.SourceCheckpoint;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;

/** Recognizes the stored jobs that this release cannot continue from their commit. */
public final class LegacyJobs {
    private LegacyJobs() {}

    /** Whether the job's next rows may depend on input that was lost before its upgrade. */
    public static boolean dependsOnFormerLoss(Job job) {
        return job.lineage().formerLossWatermark() != Watermarks.MIN
                && job.definition().findReadFromMs(job.progress().visibleWatermark())
                        <= job.lineage().formerLossWatermark();
    }

    /** Whether the commit continues only under the watermark rules of release 0.2.0, which this release does not have. */
    public static boolean hasLegacyWatermark(Job job) {
        JobSpec.Source source = job.spec().source();
        return job.findCommittedEpoch().epoch() > 0
                && source.mode() == JobSpec.Mode.LIVE
                && source.eventTimeField() != null
                && !source.decoding().readsOutput()
                && job.findCommittedEpoch().checkpoints().stream().anyMatch(SourceCheckpoint::hasLegacyWatermark);
    }
}
