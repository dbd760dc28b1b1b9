package dev.gangway.coordinator.consensus;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the newest snapshot in a Ratis group directory, and the entries that continue it. */
final class StoredLogReader {
    private static final Logger LOG = LoggerFactory.getLogger(StoredLogReader.class);
    private static final int SECTOR_BYTES = 512;

    private final Path groupDirectory;
    private final List<byte[]> commands = new ArrayList<>();
    private byte @Nullable [] snapshot;
    private TermIndex lastEntry = TermIndex.valueOf(0, 0);
    private int segmentOffset;

    private StoredLogReader(Path groupDirectory) {
        this.groupDirectory = groupDirectory;
    }

    static StoredLog readLog(Path groupDirectory) {
        StoredLogReader reader = new StoredLogReader(groupDirectory);
        boolean damaged = false;
        try {
            reader.readSnapshot();
            reader.readSegments();
        } catch (IOException | UncheckedIOException e) {
            LOG.warn("The metadata log in {} is damaged after {}: {}", groupDirectory, reader.lastEntry, e.toString());
            damaged = true;
        }
        if (reader.lastEntry.getTerm() == 0) {
            return new StoredLog(LogPosition.EMPTY, null, List.of(), damaged);
        }
        LogPosition position = new LogPosition(
                GroupIdentity.parseGeneration(groupDirectory), reader.lastEntry.getTerm(), reader.lastEntry.getIndex());
        return new StoredLog(position, reader.snapshot, reader.commands, damaged);
    }

    private void readSnapshot() throws IOException {
        Optional<File> newest = ReplicaDirectory.listDirectory(groupDirectory.resolve("sm")).stream()
                .map(Path::toFile)
                .filter(file -> SimpleStateMachineStorage.SNAPSHOT_REGEX
                        .matcher(file.getName())
                        .matches())
                .max(Comparator.comparing(SimpleStateMachineStorage::getTermIndexFromSnapshotFile));
        if (newest.isPresent()) {
            snapshot = ChecksummedFile.readPayload(newest.get().toPath());
            lastEntry = SimpleStateMachineStorage.getTermIndexFromSnapshotFile(newest.get());
        }
    }

    private void readSegments() throws IOException {
        List<LogSegmentPath> segments = ReplicaDirectory.listDirectory(groupDirectory.resolve("current")).stream()
                .filter(path -> path.toFile().length() > 0)
                .map(LogSegmentPath::matchLogSegment)
                .filter(Objects::nonNull)
                .sorted(Comparator.comparing(LogSegmentPath::getStartEnd))
                .toList();
        for (LogSegmentPath segment : segments) {
            segmentOffset = SegmentedRaftLogFormat.getHeaderLength();
            try {
                LogSegment.readSegmentFile(
                        segment.getPath().toFile(),
                        segment.getStartEnd(),
                        RatisSettings.MAX_ENTRY_SIZE,
                        RaftServerConfigKeys.Log.CorruptionPolicy.EXCEPTION,
                        null,
                        this::addEntry);
            } catch (IOException e) {
                boolean isLastSegment = segment.equals(segments.get(segments.size() - 1));
                if (!isLastSegment || !isTornWrite(Files.readAllBytes(segment.getPath()), segmentOffset)) {
                    throw e;
                }
            }
        }
    }

    private void addEntry(LogEntryProto entry) {
        segmentOffset += countStoredBytes(entry.getSerializedSize());
        if (entry.getIndex() <= lastEntry.getIndex()) {
            return;
        }
        // A lower term marks an uncommitted suffix that an installed snapshot has superseded.
        if (entry.getTerm() < lastEntry.getTerm()) {
            return;
        }
        if (snapshot == null || entry.getIndex() != lastEntry.getIndex() + 1) {
            throw new UncheckedIOException(
                    new IOException("entries before index=" + entry.getIndex() + " are missing"));
        }
        lastEntry = TermIndex.valueOf(entry);
        ByteString command = entry.getStateMachineLogEntry().getLogData();
        if (!command.isEmpty()) {
            commands.add(command.toByteArray());
        }
    }

    /**
     * Segments are preallocated with zeros. So an entry that a power loss interrupted, and that was therefore never
     * acknowledged, has a sector in which all of its bytes are still zero.
     */
    private static boolean isTornWrite(byte[] segment, int entryOffset) throws IOException {
        if (entryOffset >= segment.length) {
            return false;
        }
        int entryBytes = CodedInputStream.newInstance(segment, entryOffset, segment.length - entryOffset)
                .readRawVarint32();
        long entryEnd = Math.min(segment.length, (long) entryOffset + countStoredBytes(entryBytes));
        for (int start = entryOffset; start < entryEnd; start += SECTOR_BYTES - start % SECTOR_BYTES) {
            int sectorEnd = Math.min(segment.length, start + SECTOR_BYTES - start % SECTOR_BYTES);
            if (IntStream.range(start, sectorEnd).allMatch(offset -> segment[offset] == 0)) {
                return true;
            }
        }
        return false;
    }

    /** Ratis stores an entry as its length (varint), the entry and a checksum. */
    private static int countStoredBytes(int entryBytes) {
        return CodedOutputStream.computeUInt32SizeNoTag(entryBytes) + entryBytes + Integer.BYTES;
    }
}
