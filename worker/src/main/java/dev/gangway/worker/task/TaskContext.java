package dev.gangway.worker.task;

import dev.gangway.operators.plan.JobPlan;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.shuffle.Shuffle;
import dev.gangway.worker.log.OutputAppender;
import dev.gangway.worker.state.KeyGroupId;

/** What the tasks of one member need from it. */
interface TaskContext {
    Deployment getDeployment();

    JobPlan getPlan();

    int getMemberIndex();

    LoopServices getServices();

    /** The memory of this attempt alone, without the replicas. */
    MemoryAccount getMemory();

    Shuffle getShuffle();

    OutputAppender getAppender();

    /** Whether the coordinator still requests epochs, so that a wait for a commit will end. */
    boolean expectsCommits();

    /** Reports progress, and has the tasks polled soon. */
    void schedulePoll();

    /** Has the tasks polled soon. New input is no progress of a barrier. */
    void scheduleDecoding();

    /** Tells the coordinator that the retained ids are restored. */
    void reportRestored();

    /** Asks the coordinator to end the job's idle period. */
    void reportInputArrived();

    /** Asks the coordinator for the schemas of a batch. */
    void requestSchemas(int[] schemaIds, long appendTimeMs, long lastAppendTimeMs);

    /** Ends the attempt because a restart could not succeed either. */
    void failPermanently(String reason);

    default void failForDeletedChangelog(KeyGroupId id) {
        failPermanently("the log has deleted changelog batches of stageId=" + id.stageId() + " keyGroup="
                + id.keyGroup() + " that the job needs");
    }
}
