package dev.gangway.coordinator.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.runtime.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.util.SizeInBytes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks the behavior of Ratis that {@link SegmentDirectorySync} depends on, so that an upgrade cannot change it. */
class RatisFlushHookTest {
    private static final int TIMEOUT_SECONDS = 60;

    private final CompletableFuture<Void> firstFlushStart = new CompletableFuture<>();
    private final CompletableFuture<Void> queueFilled = new CompletableFuture<>();
    private final List<String> events = new CopyOnWriteArrayList<>();

    /** Blocks the log's writer in the first flush, and records each flush that syncs the directory. */
    private final class RecordingStateMachine extends BaseStateMachine {
        private final SegmentDirectorySync directorySync;

        RecordingStateMachine(SegmentDirectorySync directorySync) {
            this.directorySync = directorySync;
        }

        @Override
        public CompletableFuture<Void> flush(long logIndex) {
            firstFlushStart.complete(null);
            queueFilled.join();
            try {
                if (directorySync.syncIfReplaced()) {
                    events.add("sync through " + logIndex);
                }
                return CompletableFuture.completedFuture(null);
            } catch (IOException e) {
                return CompletableFuture.failedFuture(e);
            }
        }
    }

    @Test
    void segmentsThatAreCreatedAndClosedInOnePassAreEachSyncedBeforeTheirAcknowledgement(@TempDir Path directory)
            throws Exception {
        try (RaftStorage storage = RaftStorage.newBuilder()
                .setDirectory(directory.toFile())
                .setOption(RaftStorage.StartupOption.FORMAT)
                .setStorageFreeSpaceMin(SizeInBytes.ZERO)
                .build()) {
            storage.initialize();
            try (var directorySync = new SegmentDirectorySync(
                            storage.getStorageDir().getCurrentDir().toPath());
                    RaftLog log = createLog(directory, storage, directorySync)) {
                log.open(RaftLog.INVALID_LOG_INDEX, entry -> {});
                var first = appendEntry(log, 1, 0);
                firstFlushStart.get(TIMEOUT_SECONDS, TimeUnit.SECONDS);
                // Each new term closes the open segment.
                var all = CompletableFuture.allOf(
                        first,
                        appendEntry(log, 2, 1),
                        appendEntry(log, 2, 2),
                        appendEntry(log, 3, 3),
                        appendEntry(log, 4, 4));
                queueFilled.complete(null);
                all.get(TIMEOUT_SECONDS, TimeUnit.SECONDS);
            }
        }
        assertThat(events)
                .containsExactly(
                        "sync through 0",
                        "acknowledge 0",
                        "sync through 2",
                        "acknowledge 1",
                        "acknowledge 2",
                        "sync through 3",
                        "acknowledge 3",
                        "sync through 4",
                        "acknowledge 4");
    }

    private RaftLog createLog(Path directory, RaftStorage storage, SegmentDirectorySync directorySync) {
        var config = new ConsensusConfig("node", Map.of("node", new Address("localhost", 1)), directory, null);
        return SegmentedRaftLog.newBuilder()
                .setMemberId(RaftGroupMemberId.valueOf(RaftPeerId.valueOf("node"), RaftGroupId.emptyGroupId()))
                .setStateMachine(new RecordingStateMachine(directorySync))
                .setStorage(storage)
                .setProperties(RatisSettings.createProperties(config, directory))
                .build();
    }

    private CompletableFuture<Void> appendEntry(RaftLog log, long term, long index) {
        return log.appendEntry(LogEntryProto.newBuilder()
                        .setTerm(term)
                        .setIndex(index)
                        .setStateMachineLogEntry(StateMachineLogEntryProto.getDefaultInstance())
                        .build())
                .thenRun(() -> events.add("acknowledge " + index));
    }
}
