package dev.gangway.log.partition;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.log.fixture.TestBatches;
import dev.gangway.log.memory.IndexBudget;
import dev.gangway.log.node.LogNodeConfig;
import dev.gangway.log.storage.Buffers;
import dev.gangway.log.storage.Entries;
import dev.gangway.log.storage.EntryType;
import dev.gangway.log.storage.ShardFiles;
import dev.gangway.log.storage.ShardLog;
import dev.gangway.log.storage.TermHistory;
import dev.gangway.protocol.log.LogEvent;
import dev.gangway.protocol.log.RecordBatches;
import dev.gangway.runtime.Environment;
import dev.gangway.simulatedruntime.SimulatedHost;
import dev.gangway.simulatedruntime.SimulatedProcess;
import dev.gangway.simulatedruntime.Simulator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard whose positions, offsets and terms pass a power of two, as after years of use. */
class LargePositionTest implements ShardLog.Listener {
    private static final int TOPIC_ID = 1;
    private static final int BATCH_COUNT = 40;
    private static final int RECORDS_PER_BATCH = 3;

    private final Simulator simulator = new Simulator(1);
    private final SimulatedHost host = simulator.addHost("log");

    @ParameterizedTest
    @ValueSource(longs = {1L << 31, 1L << 32, 1L << 53, 1L << 62})
    void storesIndexesAndReloadsBatchesAcrossTheBoundary(long boundary) throws IOException {
        long firstOffset = boundary - BATCH_COUNT;
        ShardStore store = loadStore(host.start());
        appendEntry(store, createFirstSnapshot(firstOffset), boundary - 2_000, boundary);
        for (int index = 0; index < BATCH_COUNT; index++) {
            ByteBuf batch = TestBatches.createBatch(-1, -1, -1, RECORDS_PER_BATCH, index, index, 0)
                    .setLong(RecordBatches.BASE_OFFSET_OFFSET, firstOffset + (long) index * RECORDS_PER_BATCH)
                    .setInt(RecordBatches.LEADER_EPOCH_OFFSET, StoredBatchReader.NO_LEADER_EPOCH);
            ByteBuf entry = allocateEntry(EntryType.INPUT_BATCHES)
                    .writeInt(TOPIC_ID)
                    .writeInt(0)
                    .writeBytes(batch);
            appendEntry(store, entry, store.getLog().getEndPosition(), boundary);
            if (index % 7 == 0) {
                ByteBuf snapshot = allocateEntry(EntryType.SEGMENT_START);
                store.getState().writeSnapshot(snapshot);
                appendEntry(store, snapshot, store.getLog().getEndPosition(), boundary);
            }
        }
        writeIndexFiles(store);
        host.cutPower();

        ShardStore reloaded = loadStore(host.start());
        reloaded.commitThrough(Long.MAX_VALUE);
        assertThat(reloaded.getLog().getEndPosition()).isGreaterThan(boundary);
        assertThat(reloaded.getIndex().getEndOffset(0)).isEqualTo(firstOffset + BATCH_COUNT * RECORDS_PER_BATCH);
        assertThat(readBatches(reloaded, firstOffset + RECORDS_PER_BATCH))
                .extracting(TestBatches.Batch::value)
                .containsExactlyElementsOf(
                        LongStream.range(1, BATCH_COUNT).boxed().toList());
        assertThat(readBatches(reloaded, boundary).get(0).baseOffset()).isBetween(boundary - 2, boundary);
    }

    /** The effects of small batches that waited for their commit would take several times the memory of the index. */
    @Test
    void loadedEntriesEnterTheIndexAtOnceButSealNothingBeforeTheirCommit() throws IOException {
        SimulatedHost loadingHost = simulator.addHost("loading");
        ShardStore store = loadStore(loadingHost.start());
        appendEntry(store, createFirstSnapshot(5), 0, 1);
        ByteBuf snapshot = allocateEntry(EntryType.SEGMENT_START);
        store.getState().writeSnapshot(snapshot);
        appendEntry(store, snapshot, store.getLog().getEndPosition(), 1);
        simulator.runFor(Duration.ofSeconds(1));
        loadingHost.cutPower();

        ShardStore reloaded = loadStore(loadingHost.start());
        reloaded.maintainFiles(() -> 0);
        simulator.runFor(Duration.ofSeconds(1));

        assertThat(reloaded.getIndex().getSegments()).hasSize(2);
        assertThat(reloaded.isIndexCurrent()).isFalse();
        assertThat(loadingHost.getDisk().listFiles()).noneMatch(path -> path.endsWith("/index"));

        reloaded.commitThrough(Long.MAX_VALUE);
        reloaded.maintainFiles(() -> 0);
        simulator.runFor(Duration.ofSeconds(1));
        assertThat(loadingHost.getDisk().listFiles()).anyMatch(path -> path.endsWith("/index"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void eventsOfOldSegmentsAreReadFromTheirIndexFiles(boolean reloads) throws IOException {
        ShardStore store = loadStore(host.start());
        appendEntry(store, createFirstSnapshot(0), 0, 1);
        List<LogEvent> storedEvents = new ArrayList<>();
        for (long timeMs = 1; timeMs <= 30; timeMs++) {
            ByteBuf entry = allocateEntry(timeMs % 4 == 0 || timeMs > 22 ? EntryType.SEGMENT_START : EntryType.EVENTS);
            if (Entries.getType(entry) == EntryType.SEGMENT_START) {
                store.getState().writeSnapshot(entry);
            } else {
                for (long[] values : new long[][] {{timeMs}, {7}, {}, {}}) {
                    Buffers.writeLongs(entry, values);
                }
                storedEvents.add(new LogEvent(LogEvent.Kind.FAULTS, timeMs, timeMs - 1, timeMs));
                storedEvents.add(new LogEvent(LogEvent.Kind.PRODUCER_CLOSED, timeMs, timeMs, 7));
            }
            Entries.sealEntry(entry, store.getLog().getEndPosition(), 1, timeMs);
            store.appendEntries(entry);
        }
        store.getLog().flushEntries();
        writeIndexFiles(store);
        if (reloads) {
            host.cutPower();
            store = loadStore(host.start());
        }

        assertThat(store.findLastFaultEvent()).isEqualTo(storedEvents.get(storedEvents.size() - 2));
        for (long afterMs : LongStream.range(0, 22).toArray()) {
            List<LogEvent> laterEvents = storedEvents.stream()
                    .filter(event -> event.timeMs() > afterMs)
                    .toList();
            for (int maxEventCount = 1; maxEventCount <= 40; maxEventCount++) {
                CompletableFuture<StoredBatchReader.EventRange> result = new CompletableFuture<>();
                store.getReader().readEvents(afterMs, maxEventCount, result::complete);
                assertThat(result).as("a read that must wait for the disk").isNotDone();
                simulator.runUntil(result::isDone, Duration.ofSeconds(5));
                long throughMs = maxEventCount > laterEvents.size()
                        ? 30
                        : laterEvents.get(maxEventCount - 1).timeMs();
                assertThat(result.join().throughMs()).isEqualTo(throughMs);
                assertThat(result.join().events())
                        .isEqualTo(laterEvents.stream()
                                .filter(event -> event.timeMs() <= throughMs)
                                .toList());
            }
        }
    }

    private void writeIndexFiles(ShardStore store) {
        store.commitThrough(Long.MAX_VALUE);
        simulator.runFor(Duration.ofSeconds(1));
        store.maintainFiles(() -> 0);
        simulator.runFor(Duration.ofSeconds(1));
    }

    @Override
    public void onSynced() {}

    @Override
    public void onGapRead() {
        throw new AssertionError("a read reached a gap");
    }

    @Override
    public void onDamagedSegment(long base) {
        throw new AssertionError("the segment at base=" + base + " is damaged");
    }

    /** The state of a shard with one partition, whose records before {@code endOffset} are deleted. */
    private static ByteBuf createFirstSnapshot(long endOffset) {
        ByteBuf entry = allocateEntry(EntryType.SEGMENT_START);
        TermHistory.EMPTY.writeTo(entry);
        for (long value : new long[] {PartitionTable.toKey(TOPIC_ID, 0), endOffset, endOffset, 0}) {
            Buffers.writeLongs(entry, new long[] {value});
        }
        new ProducerTable().writeTo(entry);
        new JobProgress().writeTo(entry);
        LogStart.createInitial().writeTo(entry);
        return entry;
    }

    private static ByteBuf allocateEntry(EntryType type) {
        return Entries.allocateEntry(UnpooledByteBufAllocator.DEFAULT, type, 0);
    }

    private static void appendEntry(ShardStore store, ByteBuf entry, long position, long term) {
        Entries.sealEntry(entry, position, term, 0);
        store.appendEntries(entry);
        store.getLog().flushEntries();
    }

    private ShardStore loadStore(SimulatedProcess process) throws IOException {
        Environment environment = process.createEnvironment();
        ShardFiles files = ShardFiles.scanDisk(process.getDisk()).getOrDefault(1, new ShardFiles(process.getDisk(), 1));
        CompletableFuture<ShardStore> store = new CompletableFuture<>();
        new ShardLoader(
                        environment,
                        files,
                        new IndexBudget(environment.loop(), LogNodeConfig.DEFAULT_HEAP_BYTES).createReplicaMemory(),
                        this,
                        (position, term, next, callback) -> callback.accept(Unpooled.EMPTY_BUFFER),
                        store::complete)
                .loadEntries(Long.MAX_VALUE);
        simulator.runUntil(store::isDone, Duration.ofSeconds(5));
        return store.join();
    }

    private List<TestBatches.Batch> readBatches(ShardStore store, long offset) {
        CompletableFuture<StoredBatchReader.Result> result = new CompletableFuture<>();
        store.getReader().readBatches(BatchQuery.fromOffset(0, offset, 1 << 20), result::complete);
        simulator.runUntil(result::isDone, Duration.ofSeconds(5));
        List<TestBatches.Batch> batches = TestBatches.parseBatches(result.join().data());
        result.join().data().release();
        return batches;
    }
}
