package dev.gangway.coordinator.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryPolicyTest {
    private static final int SEED_COUNT = Integer.getInteger("gangway.recoverySeeds", 200);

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
