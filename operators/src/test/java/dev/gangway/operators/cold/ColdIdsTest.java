package dev.gangway.operators.cold;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.operators.format.value.Key;
import dev.gangway.operators.state.ChangelogWriter;
import dev.gangway.operators.state.MemoryAccount;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

class ColdIdsTest {
    private static final int HOT_BYTES_PER_ID = 40;

    /** The canonical copies, by time and by id. */
    private final TreeMap<Long, Integer> idsByTime = new TreeMap<>();

    private final Map<Integer, List<Long>> timesById = new HashMap<>();
    private MemoryLog log;
    private long retentionMs;

    /** A replica whose hot set has the ids from {@code hotFrom} up to {@code watermark}. */
    private final class Replica implements ColdIds.HotSet {
        final MemoryAccount memory = MemoryAccount.createUnlimited();
        final ColdIds ids = new ColdIds(this, memory);
        MemoryLog.Store store = log.new Store(true);
        long hotFrom = Long.MAX_VALUE;
        long watermark;
        long hotCount;

        Replica(long position) {
            watermark = position;
            ids.attachStore(store);
            ids.loadState(position, time -> hotFrom = time);
            while (hotFrom == Long.MAX_VALUE) {
                assertThat(log.runTask()).isTrue();
            }
            countHotIds();
        }

        @Override
        public long countIdBytes() {
            return hotCount * HOT_BYTES_PER_ID / 8;
        }

        @Override
        public long estimateIndexBytes() {
            return 0;
        }

        @Override
        public long findHistoryStart(long time) {
            return time - retentionMs;
        }

        @Override
        public void evictBefore(long time) {
            if (hotFrom != Long.MAX_VALUE) {
                hotFrom = Math.max(hotFrom, time);
                countHotIds();
            }
        }

        void countHotIds() {
            assertThat(hotFrom).isLessThanOrEqualTo(watermark);
            long count = idsByTime.subMap(hotFrom, watermark).size();
            memory.addBytes(HOT_BYTES_PER_ID * (count - hotCount));
            hotCount = count;
        }

        void commitThrough(long time, long maxHotBytes) {
            watermark = time;
            evictBefore(findHistoryStart(time));
            ids.markCommitted(time);
            ids.maintainTier(maxHotBytes);
        }

        void restartAttempt() {
            store.close();
            store = log.new Store(true);
            ids.attachStore(store);
        }

        /** Asserts that the newest retained copy of each id is in the hot set, or found in a run. */
        void assertRetainedIds(List<Integer> probedIds, int taskCount) {
            IdLookup lookup = ids.beginLookup(watermark);
            if (lookup != null) {
                probedIds.forEach(id -> lookup.addId(encodeId(id), 0));
                lookup.readBlocks();
                while (!lookup.isFinished()) {
                    assertThat(log.runTask()).isTrue();
                }
            }
            log.runTasks(taskCount);
            for (int id : probedIds) {
                long expected = timesById.getOrDefault(id, List.of()).stream()
                        .filter(time -> time < watermark)
                        .reduce(IdLookup.ABSENT, Math::max);
                long found = lookup == null ? IdLookup.ABSENT : lookup.findTime(encodeId(id), 0);
                if (expected >= findHistoryStart(watermark) && expected < hotFrom) {
                    assertThat(found).isEqualTo(expected);
                } else {
                    assertThat(found).isLessThanOrEqualTo(expected);
                }
            }
            ids.endLookup();
        }
    }

    private static byte[] encodeId(int id) {
        byte[] text = ("k".repeat(id % 7 == 0 ? id % 240 : 8) + id).getBytes(StandardCharsets.US_ASCII);
        Key key = id % 2 == 0 ? new Key().setLong(id) : new Key().setBytes(text, 0, text.length);
        return Arrays.copyOf(key.getBytes(), key.getLength());
    }

    /** Appends the ids that are new at their times, which start at {@code time}. Returns the next step after them. */
    private long appendIds(long time, List<Integer> ids) {
        ChangelogWriter writer = new ChangelogWriter();
        writer.start(
                (partition, batch, offset, length) ->
                        log.appendChangelog(Arrays.copyOfRange(batch, offset, offset + length)),
                0);
        for (int id : ids) {
            List<Long> times = timesById.computeIfAbsent(id, unused -> new ArrayList<>());
            if (times.isEmpty() || times.get(times.size() - 1) < time - retentionMs) {
                times.add(time);
                idsByTime.put(time, id);
                writer.appendEntry(time, 0, encodeId(id), 0, encodeId(id).length);
            }
            time++;
        }
        writer.finishBatch();
        return (time / 10 + 1) * 10;
    }

    /** Two copies of a job with different budgets write at once. One lags, and each restarts and is replaced. */
    @Property(tries = 60, seed = "1", shrinking = ShrinkingMode.OFF)
    void everyRetainedIdIsFound(@ForAll Random random) {
        idsByTime.clear();
        timesById.clear();
        log = new MemoryLog(random);
        retentionMs = 20L + random.nextInt(3_000);
        int idCount = 10 + random.nextInt(3_000);
        Replica[] replicas = {new Replica(0), new Replica(0)};
        long[] budgets = {1L << random.nextInt(7, 15), 1L << random.nextInt(7, 15)};
        for (long time = 0; time < 5_000; ) {
            time = appendIds(
                    time, random.ints(random.nextInt(100), 0, idCount).boxed().toList());
            for (int index = 0; index < replicas.length; index++) {
                if (random.nextInt(20) == 0) {
                    replicas[index].store.close();
                    replicas[index] = new Replica(replicas[index].watermark);
                } else if (random.nextInt(20) == 0) {
                    replicas[index].restartAttempt();
                }
                if (random.nextInt(1 + 3 * index) == 0) {
                    replicas[index].commitThrough(time, budgets[index]);
                }
                log.trimThrough(Math.min(replicas[0].watermark, replicas[1].watermark) - retentionMs);
                replicas[index].assertRetainedIds(
                        random.ints(30, 0, idCount).boxed().toList(), random.nextInt(20));
            }
        }
    }

    /** A run has no version, so its bytes must never change. This filter, block and manifest are the ones that release 0.6.0 writes. */
    @Example
    void runKeepsItsBytes() {
        log = new MemoryLog(new Random(1));
        retentionMs = 1_000_000;
        List<Integer> ids = List.of(1, 2, 3, 70_000, 70_003);
        Replica writer = new Replica(0);
        long time = appendIds(1_000, ids);
        writer.commitThrough(time, 1);
        log.runTasks(Integer.MAX_VALUE);

        assertThat(log.listObjectRecords().stream().map(HexFormat.of()::formatHex))
                .containsExactly(
                        "10000400030080008002800000004004006080000010040010008000003002000022210000000080"
                                + "000080000081202008410000200010000000020900082000",
                        "d00f0a086b6b6b6b6b6b6b6b31020104020a086b6b6b6b6b6b6b6b330203e02202020a0c6b6b6b6b"
                                + "6b6b6b6b3730303033",
                        "9bf97905020202");
        Replica restored = new Replica(time);
        assertThat(restored.hotCount).isZero();
        restored.assertRetainedIds(ids, 0);
    }

    /** The bits of a filter with several lines, and the block of each id, depend on the hash of the ids. */
    @Example
    void largeRunKeepsItsChecksum() {
        log = new MemoryLog(new Random(1));
        retentionMs = 1_000_000;
        new Replica(0)
                .commitThrough(
                        appendIds(1_000, IntStream.range(0, 1_000).boxed().toList()), 1);
        log.runTasks(Integer.MAX_VALUE);

        CRC32C checksum = new CRC32C();
        log.listObjectRecords().forEach(checksum::update);
        assertThat(log.listObjectRecords()).hasSize(6);
        assertThat(checksum.getValue()).isEqualTo(3_617_303_883L);
    }

    /** Each run has several filter chunks. */
    @Example
    void coldIdsTakeUnderFourBytesEachAndRarelyCauseARead() {
        Random random = new Random(1);
        log = new MemoryLog(random);
        retentionMs = 1_000_000;
        Replica writer = new Replica(0);
        long time = 0;
        for (int first = 0; first < 200_000; first += 10_000) {
            time = appendIds(time, listEvenIds(first, 10_000));
            writer.commitThrough(time, 500_000);
            log.runTasks(Integer.MAX_VALUE);
        }
        Replica restored = new Replica(time);
        long coldCount = restored.ids.countIds();
        assertThat(coldCount).isGreaterThan(140_000).isEqualTo(200_000 - restored.hotCount);
        assertThat(restored.memory.getUsedBytes() - HOT_BYTES_PER_ID * restored.hotCount)
                .isLessThan(coldCount * 32 / 10);

        long readCount = log.getChunkReadCount();
        restored.assertRetainedIds(listEvenIds(200_000, 100_000), 0);
        assertThat(log.getChunkReadCount() - readCount).isLessThan(100);
        restored.assertRetainedIds(listEvenIds(0, 200_000), 0);
    }

    private static List<Integer> listEvenIds(int first, int count) {
        return IntStream.range(first, first + count)
                .mapToObj(index -> 2 * index)
                .toList();
    }
}
