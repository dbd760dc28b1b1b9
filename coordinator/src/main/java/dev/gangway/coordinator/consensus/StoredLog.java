package dev.gangway.coordinator.consensus;

import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The intact parts of the log of an earlier incarnation, read without starting Ratis on it. Their contents stay on disk.
 *
 * @param cluster null if its file is damaged, or the data directory had a format version below 3
 * @param snapshot the newest intact one
 * @param entries those after {@code snapshot}, in index order. Damage leaves gaps, and the last may be uncommitted
 * @param lastPosition of the newest entry or snapshot that was found
 * @param recordedCommit null if its file is damaged, or the data directory had a format version below 3
 */
record StoredLog(
        UUID groupId,
        @Nullable ClusterIdentity cluster,
        @Nullable Entry snapshot,
        List<Entry> entries,
        RaftPosition lastPosition,
        @Nullable RaftPosition recordedCommit) {
    /** A snapshot, or a log entry. The {@code content} of an entry without a command is null. */
    record Entry(long term, long index, @Nullable StoredContent content) {}

    /**
     * What other replicas need to know of a stored log.
     *
     * @param requiredPosition a recovery that does not reach it may lose a commit
     * @param coversCommits whether a commit of this replica is either readable or covered by {@code requiredPosition}
     */
    record Summary(
            UUID groupId,
            @Nullable ClusterIdentity cluster,
            RaftPosition lastPosition,
            RaftPosition requiredPosition,
            boolean coversCommits) {}

    StoredLog replaceCluster(ClusterIdentity newCluster) {
        return new StoredLog(groupId, newCluster, snapshot, entries, lastPosition, recordedCommit);
    }

    Stream<StoredContent> listContents() {
        return Stream.concat(Stream.ofNullable(snapshot), entries.stream())
                .flatMap(entry -> Stream.ofNullable(entry.content()));
    }

    /** Whether this log can be read to its end without another replica. */
    boolean checkIntact() {
        RaftPosition readable = LogUnion.mergeLogs(List.of(this)).position();
        return readable.compareTo(lastPosition) >= 0 && readable.compareTo(findRequiredPosition()) >= 0;
    }

    Summary createSummary() {
        boolean recordsCommit = recordedCommit != null && !recordedCommit.equals(RaftPosition.EMPTY);
        boolean coversCommits = recordsCommit || (snapshot != null && checkIntact());
        return new Summary(groupId, cluster, lastPosition, findRequiredPosition(), coversCommits);
    }

    /** Without a record, every entry may have been committed. */
    private RaftPosition findRequiredPosition() {
        return recordedCommit == null ? lastPosition : recordedCommit;
    }
}
