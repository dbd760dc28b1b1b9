package dev.gangway.coordinator.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gangway.coordinator.consensus.MetadataLog;
import dev.gangway.coordinator.fixtures.JobSpecs;
import dev.gangway.protocol.admin.AdminException;
import dev.gangway.protocol.admin.Incident;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.cluster.RecordCounts;
import dev.gangway.protocol.cluster.SourceCheckpoint;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.runtime.Address;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class MetadataStateMachineTest {
    private final List<byte[]> appended = new ArrayList<>();
    private final List<MetadataStore> terms = new ArrayList<>();
    private final MetadataStateMachine stateMachine =
            new MetadataStateMachine(new RecordingLog(), new Random(1), store -> {
                terms.add(store);
                return new MetadataStateMachine.Term() {
                    @Override
                    public void onCommit(List<Change> changes) {}

                    @Override
                    public void endTerm() {}
                };
            });

    private final class RecordingLog implements MetadataLog {
        @Override
        public void start(StateMachine machine) {}

        @Override
        public void appendCommand(byte[] command) {
            appended.add(command);
        }

        @Override
        public void transferLeadership() {}

        @Override
        public List<String> getHealthyReplicas() {
            return List.of();
        }

        @Override
        public String getRecoveryStatus() {
            return null;
        }
    }

    private byte[] proposeChanges(Change... changes) {
        terms.get(terms.size() - 1).proposeChanges(List.of(changes));
        return appended.get(appended.size() - 1);
    }

    private Metadata getCommitted() {
        return terms.get(terms.size() - 1).getCommitted();
    }

    private static Change createCommit(long attempt, long epoch) {
        return new Change.CommitEpoch(
                1,
                attempt,
                epoch,
                epoch,
                List.of(new SourceCheckpoint(0, epoch, new byte[] {1})),
                List.of(),
                RecordCounts.ZERO,
                List.of(),
                Watermarks.MIN,
                0);
    }

    private static Change createAttempt() {
        return createAttempt(new JobStatus.Restart(1, null, "cause", false));
    }

    private static Change createAttempt(JobStatus.Restart restart) {
        TaskGroup group = new TaskGroup(
                1, List.of(new TaskGroup.Member("worker", 1, 0, new Address("host", 1))), List.of(), List.of());
        return new Change.BeginAttempt(1, JobState.RECOVERING, "", group, restart);
    }

    @BeforeEach
    void startJob() {
        stateMachine.onLeadershipChange(true, "coordinator");
        JobDefinition job = new JobDefinition(
                JobSpecs.createSpec("job", 1).replaceVersion8Start(null),
                1,
                1,
                2,
                List.of(),
                2,
                List.of(),
                List.of(),
                Watermarks.MIN,
                0,
                List.of(),
                false,
                JobDefinition.ReadBack.CHECKED,
                false,
                false);
        stateMachine.applyCommand(proposeChanges(
                createTopic(1), createTopic(2), new Change.DefineJob(1, job, 0), createAttempt(), createCommit(1, 5)));
    }

    private static Change createTopic(int id) {
        return new Change.PutTopic(new Topic(
                new TopicInfo(id, "topic-" + id, TopicKind.INPUT, 1, List.of(), 1, TopicInfo.UNLIMITED), 0, null));
    }

    @Test
    void commandThatLeavesAMissingReferenceIsRefusedAndChangesNothing() {
        Snapshot before = terms.get(0).getProposed().toSnapshot();
        assertThatThrownBy(() -> proposeChanges(createTopic(3), new Change.DeleteTopic(1)))
                .isInstanceOf(AdminException.class)
                .hasMessageContaining("job job needs input topic input");
        assertThat(terms.get(0).getProposed().toSnapshot()).isEqualTo(before);
        assertThat(appended).hasSize(1);
    }

    @Test
    void frequentEntriesDisplaceNoOtherKindFromTheHistory() {
        Incident outage = new Incident(Incident.Kind.LOG_OUTAGE, "", 1, 2L, "outage");
        Incident openDelay = new Incident(Incident.Kind.DELAYED_RESULTS, "other", 1, null, "open");
        stateMachine.applyCommand(proposeChanges(new Change.PutIncident(outage), new Change.PutIncident(openDelay)));
        for (long timeMs = 10; timeMs < 60; timeMs++) {
            Incident delay = new Incident(Incident.Kind.DELAYED_RESULTS, "job", timeMs, null, "delay");
            stateMachine.applyCommand(proposeChanges(
                    createAttempt(new JobStatus.Restart(timeMs, null, "move", true)),
                    new Change.PutIncident(delay),
                    new Change.PutIncident(delay.withEnd(timeMs))));
        }

        assertThat(getCommitted().getJob(1).history().recentRestarts())
                .extracting(JobStatus.Restart::timeMs)
                .hasSize(1 + 10)
                .startsWith(1L, 50L);
        assertThat(getCommitted().getIncidents().incidents())
                .hasSize(2 + IncidentHistory.MAX_ENDED_PER_KIND)
                .startsWith(outage, openDelay);
    }

    @Test
    void commitOfAReplacedAttemptIsIgnored() {
        stateMachine.applyCommand(proposeChanges(createAttempt()));
        stateMachine.applyCommand(proposeChanges(createCommit(1, 6)));
        assertThat(getCommitted().getJob(1))
                .returns(2L, job -> job.attempt().number())
                .returns(5L, job -> job.findCommittedEpoch().epoch());
    }

    @Test
    void delayedCommandOfAnEarlierTermIsIgnoredAfterALaterDecision() {
        byte[] delayed = proposeChanges(createCommit(1, 6));
        stateMachine.onLeadershipChange(true, "coordinator");
        stateMachine.applyCommand(proposeChanges(new Change.RecordRequest("later")));
        stateMachine.applyCommand(delayed);
        assertThat(getCommitted().getJob(1).findCommittedEpoch().epoch()).isEqualTo(5);
    }

    @Test
    void delayedCommandThatComesFirstInvalidatesTheNewTermsDecisions() {
        byte[] delayed = proposeChanges(createCommit(1, 6));
        stateMachine.onLeadershipChange(true, "coordinator");
        byte[] restart = proposeChanges(createAttempt());
        stateMachine.applyCommand(delayed);
        stateMachine.applyCommand(restart);
        assertThat(terms).hasSize(3);
        assertThat(terms.get(2).getProposed().getJob(1))
                .returns(1L, job -> job.attempt().number())
                .returns(6L, job -> job.findCommittedEpoch().epoch());
    }

    /** Returns the entries of a commit of {@code epoch} whose checkpoint has 5 MiB. */
    private List<byte[]> proposeLargeCommit(long epoch) {
        appended.clear();
        List<SourceCheckpoint> checkpoints = List.of(new SourceCheckpoint(0, epoch, new byte[5 << 20]));
        proposeChanges(new Change.CommitEpoch(
                1, 1, epoch, epoch, checkpoints, List.of(), RecordCounts.ZERO, List.of(), Watermarks.MIN, 0));
        assertThat(appended).allMatch(entry -> entry.length <= MetadataLog.MAX_ENTRY_BYTES);
        return List.copyOf(appended);
    }

    @Test
    void largeCommandAppliesAtItsLastEntryWithSnapshotsBetweenItsEntries() {
        for (byte[] entry : proposeLargeCommit(6)) {
            assertThat(getCommitted().getJob(1).findCommittedEpoch().epoch()).isEqualTo(5);
            stateMachine.restoreSnapshot(stateMachine.takeSnapshot());
            stateMachine.applyCommand(entry);
        }
        assertThat(getCommitted().getJob(1).findCommittedEpoch().epoch()).isEqualTo(6);
    }

    @Test
    void incompleteCommandOfAFormerLeaderIsDiscarded() {
        proposeLargeCommit(6).subList(0, 3).forEach(stateMachine::applyCommand);
        stateMachine.onLeadershipChange(true, "coordinator");
        proposeLargeCommit(7).forEach(stateMachine::applyCommand);
        assertThat(getCommitted().getJob(1).findCommittedEpoch().epoch()).isEqualTo(7);

        int snapshotBytes = stateMachine.takeSnapshot().length;
        proposeLargeCommit(8).subList(0, 3).forEach(stateMachine::applyCommand);
        stateMachine.onLeadershipChange(true, "coordinator");
        stateMachine.applyCommand(proposeChanges(new Change.PublishWatermark(1, 7)));
        assertThat(getCommitted().getJob(1).findCommittedEpoch().epoch()).isEqualTo(7);
        assertThat(stateMachine.takeSnapshot().length).isLessThan(snapshotBytes + 100);
    }

    @Test
    void snapshotRestoresTheSameStateAndRefusesDamage() {
        byte[] snapshot = stateMachine.takeSnapshot();
        stateMachine.applyCommand(proposeChanges(createCommit(1, 9)));
        stateMachine.restoreSnapshot(snapshot);
        assertThat(stateMachine.takeSnapshot()).isEqualTo(snapshot);

        snapshot[snapshot.length / 2] ^= 1;
        assertThatThrownBy(() -> stateMachine.restoreSnapshot(snapshot)).hasMessageContaining("checksum");
        snapshot[0] = 99;
        assertThatThrownBy(() -> stateMachine.restoreSnapshot(snapshot)).hasMessageContaining("version=99");
    }

    @Test
    void snapshotWithoutAFieldIsRefusedByName() {
        record IncompleteSnapshot(String clusterId) {}
        byte[] snapshot = MetadataCodec.encodeValue(new IncompleteSnapshot("cluster"));
        assertThatThrownBy(() -> stateMachine.restoreSnapshot(snapshot))
                .isInstanceOf(IllegalStateException.class)
                .hasMessageContainingAll("another release", "lastCommandId");
        assertThat(getCommitted().getJob(1).findCommittedEpoch().epoch()).isEqualTo(5);
    }
}
