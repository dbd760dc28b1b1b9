package dev.gangway.coordinator.upgrade;

import dev.gangway.coordinator.lifecycle.JobTransitions;
import dev.gangway.coordinator.metadata.Change;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.coordinator.metadata.MetadataInvariants;
import dev.gangway.coordinator.metadata.MetadataStore;
import dev.gangway.coordinator.metadata.Topic;
import dev.gangway.coordinator.metadata.Transaction;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.cluster.ShardInfo;
import java.util.List;

/** Handles the violations of {@link MetadataInvariants} that releases up to 0.4.0 could commit. */
public final class MetadataRepair {
    private MetadataRepair() {}

    /** Restores the writers of topics, and fails the jobs that cannot run. It deletes nothing. */
    public static void repairMetadata(MetadataStore store) {
        Transaction transaction = store.beginTransaction();
        Metadata metadata = transaction.getMetadata();
        for (Topic topic : List.copyOf(metadata.getTopics())) {
            ShardInfo shard = metadata.findShard(topic.info().shardIds().get(0));
            if (shard != null && shard.jobId() != topic.jobId()) {
                transaction.addChange(new Change.PutTopic(
                        new Topic(topic.info(), shard.jobId(), topic.schema(), topic.schemaDeclared())));
            }
        }
        for (Job job : metadata.getJobs()) {
            List<String> references = MetadataInvariants.listMissingReferences(metadata, job);
            if (!references.isEmpty() && job.state() != JobState.FAILED) {
                JobTransitions.stopJob(
                        transaction,
                        job,
                        JobState.FAILED,
                        "it needs " + references.get(0) + ", which was deleted; cancel the job and submit it again");
            }
        }
        store.proposeChanges(transaction.getChanges());
    }
}
