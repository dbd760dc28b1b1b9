package dev.gangway.log.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.log.storage.TermHistory;
import dev.gangway.protocol.cluster.RecordedPosition;
import dev.gangway.protocol.cluster.RecoveryReport;
import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.protocol.cluster.TopicKind;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class LossCheckTest {
    /** A healthy replica has lost nothing, so the entries that two of them lack were never committed. */
    @Test
    void emptyMajorityOfHealthyReplicasIsNoLoss() {
        assertThat(findLossWithEmptyMajority(true)).isNull();
    }

    @Test
    void emptyMajorityOfRecoveringReplicasMayHaveLostEntries() {
        assertThat(findLossWithEmptyMajority(false))
                .extracting(RecoveryWait::kind)
                .isEqualTo(RecoveryReport.Wait.EMPTY_MAJORITY);
    }

    private static @Nullable RecoveryWait findLossWithEmptyMajority(boolean isHealthy) {
        ShardInfo shard = new ShardInfo(1, TopicKind.INPUT, 0, List.of("a", "b", "c"), "a", 1, 2, List.of(), List.of());
        LogSummary emptyLog = new LogSummary(0, 0, 0, 0, TermHistory.EMPTY, false, false);
        LogSummary bestLog = new LogSummary(0, 0, 0, 100, new TermHistory(new long[] {1}, new long[] {0}), false, true);
        return LossCheck.findLoss(
                shard,
                RecordedPosition.createInitial(shard.id()),
                List.of(
                        new Quorum.Voter("a", true, 100),
                        new Quorum.Voter("b", isHealthy, 0),
                        new Quorum.Voter("c", isHealthy, 0)),
                Map.of("a", bestLog, "b", emptyLog, "c", emptyLog),
                bestLog);
    }
}
