package dev.gangway.coordinator.metadata;

import dev.gangway.coordinator.consensus.MetadataLog;
import dev.gangway.protocol.admin.AdminError;
import dev.gangway.protocol.admin.AdminException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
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
    private static final long MAX_PENDING_BYTES = 16 << 20;

    private final MetadataLog log;
    private final RandomGenerator random;
    private final Metadata committed;
    private final Metadata proposed;
    private final ArrayDeque<PendingCommand> pendingCommands = new ArrayDeque<>();
    private long pendingBytes;

    @SuppressWarnings("ArrayRecordComponent")
    private record PendingCommand(Command command, byte[] bytes, Runnable onCommit) {}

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
        return pendingCommands.size() >= MAX_PENDING_COMMANDS || pendingBytes >= MAX_PENDING_BYTES;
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

    /**
     * Proposes {@code changes} as one command. {@code onCommit} never runs if the term ends first.
     *
     * @throws AdminException as {@link #checkChanges} does; nothing has changed then
     */
    public void proposeChanges(List<Change> changes, Runnable onCommit) {
        Command command = new Command(random.nextLong(), proposed.getLastCommandId(), changes);
        byte[] bytes = encodeCheckedCommand(command);
        Command stored = MetadataCodec.decodeValue(bytes, Command.class);
        proposed.applyCommand(stored);
        pendingCommands.add(new PendingCommand(stored, bytes, onCommit));
        pendingBytes += bytes.length;
        CommandFragments.splitCommand(bytes, log.getMaxEntryBytes()).forEach(log::appendCommand);
    }

    /** Throws {@code INVALID} if {@code changes} cannot be stored or replayed, or cross a limit or an invariant. */
    public void checkChanges(List<Change> changes) {
        encodeCheckedCommand(new Command(0, proposed.getLastCommandId(), changes));
    }

    private byte[] encodeCheckedCommand(Command command) {
        for (Change change : command.changes()) {
            if (change instanceof Change.CommitEpoch commit) {
                SizeLimits.checkCommit(proposed, commit);
            }
        }
        byte[] bytes;
        Metadata result;
        try {
            bytes = MetadataCodec.encodeValue(command);
            if (MetadataCodec.findClusterVersion(bytes) <= proposed.getClusterVersion()
                    && command.changes().stream().allMatch(MetadataStore::isProgress)) {
                return bytes;
            }
            result = new Metadata(proposed.toSnapshot());
            result.applyCommand(MetadataCodec.decodeValue(bytes, Command.class));
        } catch (RuntimeException e) {
            throw new AdminException(AdminError.Kind.INVALID, "the command cannot be stored: " + e);
        }
        if (MetadataCodec.findClusterVersion(bytes) > result.getClusterVersion()) {
            throw new ClusterVersionException(MetadataCodec.findClusterVersion(bytes), result.getClusterVersion());
        }
        if (command.changes().stream().anyMatch(Change.RecordSchemas.class::isInstance)) {
            SizeLimits.checkDefinitions(proposed, result, command.changes());
        }
        Set<String> violations = MetadataInvariants.listViolations(result);
        // The end of a rollback adopts what was committed before. The term that follows it repairs any violation.
        if (!violations.isEmpty() && command.changes().stream().noneMatch(Change.EndRollback.class::isInstance)) {
            violations.removeAll(MetadataInvariants.listViolations(proposed));
            if (!violations.isEmpty()) {
                throw new AdminException(
                        AdminError.Kind.INVALID,
                        "the command is refused: " + violations.iterator().next());
            }
        }
        return bytes;
    }

    /** These changes are frequent, and affect no reference between jobs, topics and shards. */
    private static boolean isProgress(Change change) {
        return change instanceof Change.CommitEpoch
                || change instanceof Change.PublishWatermark
                || change instanceof Change.SampleWatermark
                || change instanceof Change.PutShardPositions
                || change instanceof Change.CommitOffsets
                || change instanceof Change.PutGroupMembership;
    }

    /** Returns the proposed object if there is one, so that the proposed and the committed state share their values. */
    Command decodeCommand(byte[] bytes) {
        PendingCommand oldest = pendingCommands.peek();
        return oldest != null && Arrays.equals(oldest.bytes(), bytes)
                ? oldest.command()
                : MetadataCodec.decodeValue(bytes, Command.class);
    }

    /** Returns the callback of a command that has just been committed, or null if another term proposed it. */
    @Nullable
    Runnable acknowledgeCommand(long commandId) {
        PendingCommand oldest = pendingCommands.poll();
        pendingBytes -= oldest == null ? 0 : oldest.bytes().length;
        return oldest != null && oldest.command().id() == commandId ? oldest.onCommit() : null;
    }
}
