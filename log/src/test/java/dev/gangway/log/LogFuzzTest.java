package dev.gangway.log;

import static dev.gangway.log.fixture.FakeCoordinator.CHANGELOG_TOPIC;
import static dev.gangway.log.fixture.FakeCoordinator.INPUT_TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.log.fixture.JobWorkload;
import dev.gangway.log.fixture.LogCluster;
import dev.gangway.log.replication.PeerMessage;
import dev.gangway.log.storage.Entries;
import dev.gangway.log.storage.EntryType;
import dev.gangway.protocol.log.LogRequest;
import dev.gangway.simulatedruntime.SimulatedHost;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class LogFuzzTest {
    /** One to three random changes: flipped bytes, a cut, or appended bytes. */
    private static byte[] mutateBytes(byte[] original, Random random) {
        byte[] bytes = original.clone();
        for (int count = random.nextInt(1, 4); count > 0 && bytes.length > 0; count--) {
            switch (random.nextInt(5)) {
                case 0 -> bytes = Arrays.copyOf(bytes, random.nextInt(bytes.length + 40));
                case 1 -> bytes[random.nextInt(Math.min(bytes.length, 12))] ^= (byte) random.nextInt(1, 256);
                default -> bytes[random.nextInt(bytes.length)] ^= (byte) random.nextInt(1, 256);
            }
        }
        return bytes;
    }

    @Property(tries = 2_000, seed = "1")
    void parserAcceptsExactlyTheEntriesBeforeTheFirstChange(@ForAll long seed) {
        Random random = new Random(seed);
        ByteBuf segment = Unpooled.buffer();
        NavigableSet<Integer> boundaries = new TreeSet<>(List.of(0));
        for (int count = random.nextInt(1, 6); count > 0; count--) {
            ByteBuf entry = Entries.allocateEntry(UnpooledByteBufAllocator.DEFAULT, EntryType.JOIN, 0)
                    .writeZero(random.nextInt(50));
            Entries.sealEntry(entry, 1_000 + segment.writerIndex(), 1, random.nextLong());
            boundaries.add(segment.writeBytes(entry).writerIndex());
            entry.release();
        }
        byte[] original = ByteBufUtil.getBytes(segment);
        byte[] mutated = mutateBytes(original, random);
        int firstChange = Arrays.mismatch(original, mutated);

        assertThat(Entries.measureValidPrefix(Unpooled.wrappedBuffer(mutated), 1_000))
                .isEqualTo(boundaries.floor(firstChange < 0 ? original.length : firstChange));
    }

    @Property(tries = 25, seed = "2")
    void replicaWithDamagedOrMissingFilesRecoversAndLeads(@ForAll long seed) {
        Random random = new Random(seed);
        LogCluster cluster = new LogCluster(seed);
        cluster.produceBatches(0, 80);
        cluster.runForMs(200);
        SimulatedHost host = cluster.getHost("log1");
        host.killProcess();
        cluster.readSegmentFiles("log1", 1).keySet().forEach(path -> {
            if (random.nextInt(4) == 0) {
                host.getDisk()
                        .writeFile(
                                path,
                                random.nextInt(4) == 0
                                        ? new byte[0]
                                        : mutateBytes(host.getDisk().readFile(path), random));
            }
        });
        host.restartProcess();
        cluster.runForMs(random.nextInt(40));
        cluster.getCoordinator().appointLeader(1, "log1");
        cluster.awaitHealthy();

        assertThat(cluster.readValues(INPUT_TOPIC, 0))
                .isEqualTo(LongStream.range(0, 80).boxed().toList());
    }

    @Test
    void garbageRequestsHarmNoOtherConnection() {
        LogCluster cluster = new LogCluster(9);
        cluster.produceBatches(0, 3);
        ByteBufAllocator allocator = new UnpooledByteBufAllocator(false, true);
        List<ByteBuf> frames = List.of(
                LogRequest.CODEC
                        .encodeMessage(
                                allocator,
                                JobWorkload.createAppend(CHANGELOG_TOPIC, 1, 1, JobWorkload.createBatch(1, 0)))
                        .writeBytes(JobWorkload.createBatch(1, 0)),
                LogRequest.CODEC.encodeMessage(allocator, cluster.createFetch(0, 1, 0, 100)),
                LogRequest.CODEC.encodeMessage(
                        allocator, new LogRequest.FetchChangelog(1, 4, CHANGELOG_TOPIC, 0, 0, 0, 0, 100)),
                LogRequest.CODEC.encodeMessage(
                        allocator, new LogRequest.ResolveOffsets(1, 1, INPUT_TOPIC, 0, new int[] {0}, 5)),
                PeerMessage.CODEC.encodeMessage(allocator, new PeerMessage.ReadEntries("cluster", 1, 0)));
        Random random = new Random(9);
        for (int index = 0; index < 4_000; index++) {
            byte[] frame = mutateBytes(ByteBufUtil.getBytes(frames.get(index % frames.size())), random);
            cluster.getWorker().sendFrame("log0", Unpooled.wrappedBuffer(frame));
            cluster.runForMs(1);
        }

        cluster.produceBatches(0, 1);
        assertThat(cluster.readValues(INPUT_TOPIC, 0)).containsExactly(0L, 1L, 2L, 3L);
    }
}
