package dev.gangway.worker.task;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.worker.state.KeyGroupId;
import dev.gangway.worker.state.KeyGroupStore;
import dev.gangway.worker.state.VersionedKeyGroup;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An owner, a standby and a preload reuse a replica only for the changelog and {@code historyStart} that it was created with. */
class ReplicaReuseTest {
    private static final KeyGroupId ID = new KeyGroupId(1, 0);

    private static Deployment buildDeployment(int changelogTopicId, long historyStart, long correctionsStart) {
        Deployment template = MemberFixture.buildWindowDeployment(MemberFixture.NO_COMMIT);
        Deployment.Stage stage = new Deployment.Stage(
                1,
                MemberFixture.OUTPUT_TOPIC_ID,
                changelogTopicId,
                historyStart,
                correctionsStart,
                new int[1],
                new int[] {1},
                null);
        return MemberFixture.buildDeployment(template.spec(), template.members(), stage, MemberFixture.NO_COMMIT);
    }

    private static KeyGroupStore createStore() {
        KeyGroupStore store = new KeyGroupStore(MemoryAccount.createRoot(1 << 24));
        store.openCopy(buildDeployment(3, 5_000, 5_000), ID, Watermarks.MIN);
        return store;
    }

    @ParameterizedTest
    @CsvSource({
        "3, 5000, 5000, true",
        "3, 5000, 4000, true",
        "3, 4000, 4000, false",
        "3, 6000, 5000, false",
        "4, 5000, 5000, false"
    })
    void replicaIsReusedOnlyForTheSameStage(
            int changelogTopicId, long historyStart, long correctionsStart, boolean isReused) {
        Deployment next = buildDeployment(changelogTopicId, historyStart, correctionsStart);

        KeyGroupStore owner = createStore();
        VersionedKeyGroup former = owner.findKeyGroup(ID);
        assertThat(owner.acquireReplicas(next, 0, Set.of()).get(0).equals(former))
                .isEqualTo(isReused);

        KeyGroupStore standby = createStore();
        standby.acquireReplicas(next, 1, Set.of(ID));
        assertThat(standby.hasReplica(ID)).isEqualTo(isReused);

        KeyGroupStore preload = createStore();
        former = preload.findKeyGroup(ID);
        assertThat(preload.openCopy(next, ID, Watermarks.MIN).equals(former)).isEqualTo(isReused);
    }
}
