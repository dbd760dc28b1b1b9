package dev.gangway.simulation.cluster;

import dev.gangway.coordinator.consensus.MetadataLog;
import dev.gangway.runtime.EventLoop;
import dev.gangway.simulatedruntime.SimulatedHost;
import dev.gangway.simulatedruntime.SimulatedProcess;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One coordinator process's {@link MetadataLog}. {@link ConsensusGroup} decides; this class tells the state machine. */
final class ConsensusReplica implements MetadataLog {
    private static final long NO_TERM = 0;

    private final ConsensusGroup group;
    private final SimulatedProcess process;
    private final EventLoop loop;
    private @Nullable StateMachine stateMachine;
    private int deliveredCount;
    private boolean leading;
    private @Nullable String knownLeaderId;
    /** The term in which the state machine believes that it leads. It changes only on the event loop. */
    private long announcedTerm = NO_TERM;

    ConsensusReplica(ConsensusGroup group, SimulatedProcess process, EventLoop loop) {
        this.group = group;
        this.process = process;
        this.loop = loop;
    }

    @Override
    public void start(StateMachine startedStateMachine) {
        stateMachine = startedStateMachine;
    }

    @Override
    public void appendCommand(byte[] command) {
        group.proposeCommand(announcedTerm, command);
    }

    @Override
    public void transferLeadership() {
        group.transferLeadership(this);
    }

    @Override
    public List<String> getHealthyReplicas() {
        return group.listConnectedReplicas(this).stream()
                .map(ConsensusReplica::getNodeId)
                .toList();
    }

    @Override
    public @Nullable String getRecoveryStatus() {
        return null;
    }

    @Override
    public String getIdentity() {
        return group.getIdentity();
    }

    /** Applies the committed commands that this replica lacks, after {@code snapshot} if it is behind that. */
    void deliverCommands(List<byte[]> commands, ConsensusGroup.Snapshot snapshot) {
        if (deliveredCount < snapshot.commandCount()) {
            deliveredCount = snapshot.commandCount();
            loop.executeTask(() -> stateMachine.restoreSnapshot(snapshot.state()));
        }
        while (deliveredCount < commands.size()) {
            byte[] command = commands.get(deliveredCount++);
            loop.executeTask(() -> stateMachine.applyCommand(command));
        }
    }

    void takeSnapshot(Consumer<ConsensusGroup.Snapshot> callback) {
        int commandCount = deliveredCount;
        loop.executeTask(() -> callback.accept(new ConsensusGroup.Snapshot(commandCount, stateMachine.takeSnapshot())));
    }

    void announceLeading(long term) {
        leading = true;
        announceRole(term, getNodeId());
    }

    void announceFollowing(@Nullable String leaderId) {
        if (leading || !Objects.equals(leaderId, knownLeaderId)) {
            leading = false;
            announceRole(NO_TERM, leaderId);
        }
    }

    private void announceRole(long term, @Nullable String leaderId) {
        knownLeaderId = leaderId;
        loop.executeTask(() -> {
            announcedTerm = term;
            stateMachine.onLeadershipChange(term != NO_TERM, leaderId);
        });
    }

    /** Whether the replica can persist and answer now. */
    boolean isResponsive() {
        return stateMachine != null
                && process.isRunning()
                && !getHost().isPaused()
                && !getHost().getDisk().isHung();
    }

    /** True for a deposed leader too, until it learns of it. */
    boolean isLeading() {
        return leading && process.isRunning();
    }

    SimulatedHost getHost() {
        return process.getHost();
    }

    String getNodeId() {
        return getHost().getName();
    }
}
