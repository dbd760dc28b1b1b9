package dev.gangway.coordinator.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.runtime.Address;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryPolicyTest {
    private static final int SEED_COUNT = Integer.getInteger("gangway.recoverySeeds", 200);

    @ParameterizedTest
    @CsvSource({"RECOVERING, 7, true", "RECOVERING, 8, false", "VOTER, 7, false"})
    void onlyAJoinWithoutProgressIsRestarted(ReplicaStatus.Role role, long laterIndex, boolean expectRetirement) {
        Address address = new Address("127.0.0.1", 1);
        RecoveryPolicy policy = new RecoveryPolicy(
                new ConsensusConfig("a", Map.of("a", address, "b", address, "c", address), Path.of("unused"), null));
        long laterNs = RecoveryPolicy.STALLED_JOIN_TIMEOUT_NS;
        policy.decideRecovery(createStatus("a@1", role, 7), List.of(), observeLeader(0), 0);

        RecoveryPolicy.Decision decision = policy.decideRecovery(
                createStatus("a@1", role, laterIndex), List.of(), observeLeader(laterNs), laterNs);

        assertThat(decision instanceof RecoveryPolicy.Decision.Retire).isEqualTo(expectRetirement);
    }

    private static List<PeerObservation> observeLeader(long nowNs) {
        return List.of(PeerObservation.recordResponse(
                null, createStatus("b@1", ReplicaStatus.Role.LEADER, 100), nowNs, nowNs));
    }

    private static ReplicaStatus createStatus(String peerId, ReplicaStatus.Role role, long index) {
        return new ReplicaStatus(
                peerId,
                new GroupIdentity(1, 1, List.of(), new ClusterIdentity("cluster", Map.of())),
                role,
                new RaftPosition(1, 1, index),
                1,
                List.of(),
                Set.of(),
                null);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 5})
    void keepsEveryCommitAndRecoversOnceFaultsStop(int nodeCount) {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            RecoveryModel model = new RecoveryModel(nodeCount, seed);
            try {
                for (int phase = 0; phase < 5; phase++) {
                    model.runSteps(2000, true);
                }
                int commitCount = model.countCommits();
                for (int round = 0;
                        round < 100 && !(model.areAllVoters() && model.countCommits() > commitCount);
                        round++) {
                    model.acceptDataLossIfMajorityIsEmpty();
                    model.runSteps(200, false);
                }
                assertThat(model.areAllVoters()).isTrue();
                assertThat(model.countCommits()).isGreaterThan(commitCount);
            } catch (AssertionError e) {
                throw new AssertionError("seed=" + seed, e);
            }
        }
    }
}
