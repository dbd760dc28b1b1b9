package dev.gangway.coordinator.consensus;

import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads everything that is intact in a Ratis group directory. Ratis's own reader stops at the first invalid byte. This
 * one continues at the next valid entry, and leaves it to {@link LogUnion} whether a gap is damage or a torn write.
 */
final class StoredLogReader {
    private static final Logger LOG = LoggerFactory.getLogger(StoredLogReader.class);

    /** Every serialized entry begins with this tag of its term. */
    private static final byte TERM_TAG = LogEntryProto.TERM_FIELD_NUMBER << 3;

    private final Path groupDirectory;
    private final NavigableMap<Long, StoredLog.Entry> entriesByIndex = new TreeMap<>();
    private StoredLog.@Nullable Entry snapshot;
    /** From its file name, so it is known even if the content is damaged. */
    private TermIndex newestSnapshot = TermIndex.valueOf(0, 0);

    private StoredLogReader(Path groupDirectory) {
        this.groupDirectory = groupDirectory;
    }

    static StoredLog readLog(Path groupDirectory, @Nullable ClusterIdentity cluster) throws IOException {
        StoredLogReader reader = new StoredLogReader(groupDirectory);
        reader.readSnapshot();
        for (Path path : ReplicaDirectory.listDirectory(groupDirectory.resolve("current"))) {
            if (LogSegmentPath.matchLogSegment(path) != null) {
                reader.readSegment(path);
            }
        }
        UUID groupId = UUID.fromString(groupDirectory.toFile().getName());
        List<StoredLog.Entry> entries = reader.listCurrentEntries();
        RaftPosition lastPosition =
                RaftPosition.createInGroup(groupId, reader.newestSnapshot.getTerm(), reader.newestSnapshot.getIndex());
        if (!entries.isEmpty()) {
            StoredLog.Entry last = entries.get(entries.size() - 1);
            lastPosition = Collections.max(
                    List.of(lastPosition, RaftPosition.createInGroup(groupId, last.term(), last.index())));
        }
        TermIndex commit = CommitRecord.readPosition(groupDirectory);
        return new StoredLog(
                groupId,
                cluster,
                reader.snapshot,
                entries,
                lastPosition,
                commit == null ? null : RaftPosition.createInGroup(groupId, commit.getTerm(), commit.getIndex()));
    }

    /** Returns the command of a log entry. */
    static byte[] readCommand(StoredContent entry, StoredContent.ChunkReader reader) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        entry.copyBytes(reader, bytes);
        return LogEntryProto.parseFrom(bytes.toByteArray())
                .getStateMachineLogEntry()
                .getLogData()
                .toByteArray();
    }

    private void readSnapshot() throws IOException {
        List<File> newestFirst = ReplicaDirectory.listDirectory(groupDirectory.resolve("sm")).stream()
                .map(Path::toFile)
                .filter(file -> SimpleStateMachineStorage.SNAPSHOT_REGEX
                        .matcher(file.getName())
                        .matches())
                .sorted(Comparator.comparing(SimpleStateMachineStorage::getTermIndexFromSnapshotFile)
                        .reversed())
                .toList();
        for (File file : newestFirst) {
            TermIndex position = SimpleStateMachineStorage.getTermIndexFromSnapshotFile(file);
            newestSnapshot = Collections.max(List.of(newestSnapshot, position));
            try {
                snapshot = new StoredLog.Entry(
                        position.getTerm(), position.getIndex(), ChecksummedFile.verifyPayload(file.toPath()));
                return;
            } catch (IOException e) {
                LOG.warn("Skipping a damaged metadata snapshot: {}", e.toString());
            }
        }
    }

    /** Segments are preallocated with zeros. */
    private void readSegment(Path path) {
        byte[] segment;
        try {
            segment = Files.readAllBytes(path);
        } catch (IOException e) {
            LOG.warn("Skipping an unreadable segment of the metadata log: {}", e.toString());
            return;
        }
        int invalidByteCount = 0;
        for (int offset = SegmentedRaftLogFormat.getHeaderLength(); offset < segment.length; ) {
            int entryBytes = segment[offset] == 0 ? 0 : readEntry(path, segment, offset);
            invalidByteCount += entryBytes == 0 && segment[offset] != 0 ? 1 : 0;
            offset += Math.max(1, entryBytes);
        }
        if (invalidByteCount > 0) {
            LOG.warn("Skipping invalidByteCount={} bytes of a torn write or of damage in {}", invalidByteCount, path);
        }
    }

    /**
     * Returns the stored size of the entry at {@code offset}, or 0 if there is no valid one. Ratis stores an entry as
     * its length (varint), the entry and a CRC-32C of both.
     */
    private int readEntry(Path path, byte[] segment, int offset) {
        CodedInputStream input = CodedInputStream.newInstance(segment, offset, segment.length - offset);
        int length;
        try {
            length = input.readRawVarint32();
        } catch (IOException e) {
            return 0;
        }
        int start = offset + input.getTotalBytesRead();
        if (length <= 0 || length > segment.length - Integer.BYTES - start || segment[start] != TERM_TAG) {
            return 0;
        }
        CRC32C checksum = new CRC32C();
        checksum.update(segment, offset, start + length - offset);
        if ((int) checksum.getValue() != ByteBuffer.wrap(segment).getInt(start + length)) {
            return 0;
        }
        try {
            checksum.reset();
            checksum.update(segment, start, length);
            addEntry(
                    LogEntryProto.parser().parseFrom(segment, start, length),
                    new StoredContent(
                            new StoredContent.FileRange(path.toString(), start, length), (int) checksum.getValue()));
        } catch (InvalidProtocolBufferException e) {
            return 0;
        }
        return start + length + Integer.BYTES - offset;
    }

    /** A power loss can restore a segment that a later leader had replaced. */
    private void addEntry(LogEntryProto entry, StoredContent content) {
        boolean hasCommand = !entry.getStateMachineLogEntry().getLogData().isEmpty();
        entriesByIndex.merge(
                entry.getIndex(),
                new StoredLog.Entry(entry.getTerm(), entry.getIndex(), hasCommand ? content : null),
                (first, second) -> first.term() >= second.term() ? first : second);
    }

    /** Omits the entries that the intact snapshot covers, and uncommitted ones that a later leader has superseded. */
    private List<StoredLog.Entry> listCurrentEntries() {
        // Unless the log leads to the newest snapshot, that one may have been installed over a diverged log.
        StoredLog.Entry entryAtSnapshot = entriesByIndex.get(newestSnapshot.getIndex());
        boolean leadsToSnapshot = entryAtSnapshot != null && entryAtSnapshot.term() == newestSnapshot.getTerm();
        long coveredIndex = leadsToSnapshot ? (snapshot == null ? 0 : snapshot.index()) : newestSnapshot.getIndex();
        long term = leadsToSnapshot ? 0 : newestSnapshot.getTerm();
        List<StoredLog.Entry> entries = new ArrayList<>();
        for (StoredLog.Entry entry : entriesByIndex.tailMap(coveredIndex, false).values()) {
            if (entry.term() >= term) {
                term = entry.term();
                entries.add(entry);
            }
        }
        return entries;
    }
}
