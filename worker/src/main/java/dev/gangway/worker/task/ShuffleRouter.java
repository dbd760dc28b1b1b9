package dev.gangway.worker.task;

import dev.gangway.operators.RecordRouter;
import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.shuffle.Shuffle;

/**
 * Sends each record, in one shuffle round, to the owner of its key group.
 */
final class ShuffleRouter implements RecordRouter {
    private final Shuffle shuffle;
    private final int round;
    private final int[][] ownersByStageId = new int[EXCEPTIONS_STAGE_ID + 1][];

    ShuffleRouter(TaskContext context, int round) {
        shuffle = context.getShuffle();
        this.round = round;
        Deployment deployment = context.getDeployment();
        deployment.stages().forEach(stage -> ownersByStageId[stage.stageId()] = stage.keyGroupOwners());
        ownersByStageId[EXCEPTIONS_STAGE_ID] = deployment.exceptionOwners();
    }

    @Override
    public void routeRecord(int stageId, int keyGroup, byte[] record, int offset, int length) {
        shuffle.sendRecord(round, ownersByStageId[stageId][keyGroup], stageId, keyGroup, record, offset, length);
    }
}
