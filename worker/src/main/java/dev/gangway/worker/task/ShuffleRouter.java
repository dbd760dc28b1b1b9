package dev.gangway.worker.task;

import dev.gangway.operators.RecordRouter;
import dev.gangway.operators.stage.Stage;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.shuffle.Shuffle;

/**
 * Sends each record, in one shuffle round, to the owner of its key group.
 */
final class ShuffleRouter implements RecordRouter {
    private final Shuffle shuffle;
    private final int round;
    private final int[][] ownersByStageId = new int[JobSpec.EXCEPTIONS_STAGE_ID + 1][];

    ShuffleRouter(TaskContext context, int round) {
        shuffle = context.getShuffle();
        this.round = round;
        for (Stage stage : context.getPlan().listStages()) {
            ownersByStageId[stage.getStageId()] =
                    context.getDeployment().findStage(stage.getStageId()).keyGroupOwners();
        }
    }

    @Override
    public void routeRecord(int stageId, int keyGroup, byte[] record, int offset, int length) {
        shuffle.sendRecord(round, ownersByStageId[stageId][keyGroup], stageId, keyGroup, record, offset, length);
    }
}
