package dev.gangway.coordinator.metadata;

import dev.gangway.coordinator.consensus.MetadataLog;
import java.util.ArrayDeque;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The metadata as one leader sees it during one term.
 *
 * <p>The leader decides on the <em>proposed</em> state, which includes its commands that are not yet committed, so
 * decisions pipeline and never conflict with each other. It tells nodes and clients only of the <em>committed</em>
 * state.
 */
public final class MetadataStore {
    private static final int MAX_PENDING_COMMANDS = 4096;

    private final MetadataLog log;
    private final RandomGenerator random;
    private final Metadata committed;
    private final Metadata proposed;
    private final ArrayDeque<PendingCommand> pendingCommands = new ArrayDeque<>();

    private record PendingCommand(long id, Runnable onCommit) {}

    MetadataStore(MetadataLog log, RandomGenerator random, Metadata committed) {
        this.log = log;
        this.random = random;
        this.committed = committed;
        proposed = new Metadata(committed.toSnapshot());
    }

    public Metadata getCommitted() {
        return committed;
    }

    public Metadata getProposed() {
        return proposed;
    }

    /** Whether requests of clients must be refused until the log has caught up. */
    public boolean isBacklogged() {
        return pendingCommands.size() >= MAX_PENDING_COMMANDS;
    }

    /** The caller proposes the transaction's changes, or drops them, before any other proposal. */
    public Transaction beginTransaction() {
        return new Transaction(proposed);
    }

    public void proposeChanges(List<Change> changes) {
        if (!changes.isEmpty()) {
            proposeChanges(changes, () -> {});
        }
    }

    /** Proposes {@code changes} as one command. {@code onCommit} never runs if the term ends first. */
    public void proposeChanges(List<Change> changes, Runnable onCommit) {
        Command command = new Command(random.nextLong(), proposed.getLastCommandId(), changes);
        proposed.applyCommand(command);
        pendingCommands.add(new PendingCommand(command.id(), onCommit));
        log.appendCommand(MetadataCodec.encodeValue(command));
    }

    /** Returns the callback of a command that has just been committed, or null if another term proposed it. */
    @Nullable
    Runnable acknowledgeCommand(long commandId) {
        PendingCommand oldest = pendingCommands.poll();
        return oldest != null && oldest.id() == commandId ? oldest.onCommit() : null;
    }
}
