package dev.gangway.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.job.CanonicalPosition;
import dev.gangway.runtime.Address;
import dev.gangway.runtime.Connection;
import dev.gangway.runtime.Network;
import dev.gangway.simulatedruntime.Simulator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ShuffleTest {
    private static final int PORT = 7000;
    private static final int MEMORY_BYTES = 1 << 20;
    private static final Duration SETTLE_TIME = Duration.ofSeconds(1);

    private final Simulator simulator = new Simulator(1);
    private final List<Member> members = new ArrayList<>();
    private IntUnaryOperator memoryBytesByIndex = index -> MEMORY_BYTES;

    @ParameterizedTest
    @CsvSource({"1,1", "5,1", "5,5", "6,3", "7,3", "10,4", "23,5"})
    void deliversEveryRecordOnceAndBeforeItsBarrier(int memberCount, int maxCellSize) {
        startMembers(memberCount, maxCellSize);
        Random random = new Random(memberCount);
        int[][] expectedCounts = new int[memberCount][4];
        for (int epoch = 1; epoch <= 3; epoch++) {
            for (Member sender : members) {
                for (int i = 0; i < 200; i++) {
                    int destination = random.nextInt(memberCount);
                    byte[] record = new byte[1 + random.nextInt(i == 0 ? 100_000 : 100)];
                    record[record.length - 1] = (byte) epoch;
                    sender.shuffle.sendRecord(0, destination, 255, 4095, record, 0, record.length);
                    expectedCounts[destination][epoch]++;
                }
                sender.shuffle.sendBarrier(0, CanonicalPosition.atTime(100L * epoch + sender.index));
            }
        }
        simulator.runFor(SETTLE_TIME);

        for (Member member : members) {
            assertThat(member.watermarks).isSorted().doesNotHaveDuplicates().endsWith(300L);
            assertThat(member.countsAtBarrier).containsExactly(expectedCounts[member.index]);
            assertThat(member.countsByEpoch).containsExactly(expectedCounts[member.index]);
        }
    }

    @ParameterizedTest
    @CsvSource({"2,1", "7,3"})
    void membersMayHaveVeryDifferentMemoryLimits(int memberCount, int maxCellSize) {
        memoryBytesByIndex = index -> index % 2 == 0 ? MEMORY_BYTES / 64 : MEMORY_BYTES * 64;
        deliversEveryRecordOnceAndBeforeItsBarrier(memberCount, maxCellSize);
    }

    @Test
    void pushesRecordsOverAllHopsBeforeAnyBarrier() {
        startMembers(4, 2);

        members.get(1).shuffle.sendRecord(0, 3, 255, 4095, new byte[] {1}, 0, 1);
        simulator.runFor(SETTLE_TIME);

        assertThat(members.get(3).countsByEpoch[1]).isEqualTo(1);
        assertThat(members.get(3).watermarks).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"1,0", "2,0", "2,1"})
    void boundsTheBytesBehindAPausedReceiverAndStillServesOtherChannels(int maxCellSize, int senderIndex) {
        startMembers(6, maxCellSize);
        simulator.getHost("worker-3").pauseProcess();
        Shuffle sender = members.get(senderIndex).shuffle;
        byte[] record = new byte[1000];
        int sentCount = 0;
        for (; sender.isWritable(0) && sentCount < 100_000; sentCount++) {
            sender.sendRecord(0, 3, 255, 4095, record, 0, record.length);
            simulator.runFor(Duration.ofMillis(1));
        }
        members.get(0).shuffle.sendRecord(0, 5, 255, 4095, record, 0, record.length);
        simulator.runFor(SETTLE_TIME);

        assertThat(sentCount * record.length).isLessThan(2 * MEMORY_BYTES);
        assertThat(members.get(5).countsByEpoch[0]).isEqualTo(1);

        simulator.getHost("worker-3").resumeProcess();
        simulator.runFor(SETTLE_TIME);

        assertThat(members.get(3).countsByEpoch[0]).isEqualTo(sentCount);
        assertThat(sender.isWritable(0)).isTrue();
    }

    @Test
    void namesTheMemberWhoseBarrierIsMissingAndReportsItsDeath() {
        startMembers(3, 1);
        members.get(0).shuffle.sendBarrier(0, CanonicalPosition.atTime(1));
        members.get(1).shuffle.sendBarrier(0, CanonicalPosition.atTime(1));
        simulator.runFor(SETTLE_TIME);
        assertThat(members.get(0).shuffle.listAwaitedMembers(0)).containsExactly(2);

        simulator.getHost("worker-2").killProcess();
        simulator.runFor(SETTLE_TIME);

        assertThat(members.get(0).failedPeers).containsExactly(2);
    }

    @Test
    void namesAChainOfRelaysThatEndsAtTheMemberWithoutABarrier() {
        startMembers(4, 2);
        members.subList(0, 3).forEach(member -> member.shuffle.sendBarrier(0, CanonicalPosition.atTime(1)));
        simulator.runFor(SETTLE_TIME);

        // The cells are {0, 2} and {1, 3}, and their relays are 0 and 1.
        assertThat(members)
                .extracting(member -> member.shuffle.listAwaitedMembers(0))
                .containsExactly(new int[] {1}, new int[] {3}, new int[] {0}, new int[0]);
    }

    @Test
    void closesOnlyTheConnectionThatSendsGarbage() {
        startMembers(2, 1);
        Network network =
                simulator.addHost("client").start().createEnvironment().network();
        Random random = new Random(1);
        int[] closeCount = {0};
        for (int i = 0; i < 500; i++) {
            Connection connection = network.connect(new Address("worker-0", PORT), new Connection.Listener() {
                @Override
                public void onFrame(ByteBuf frame) {}

                @Override
                public void onClose() {
                    closeCount[0]++;
                }
            });
            // Any 16 bytes are a valid barrier.
            int length = random.nextInt(63);
            byte[] garbage = new byte[length < 2 * Long.BYTES ? length : length + 1];
            random.nextBytes(garbage);
            connection.sendFrame(Unpooled.buffer()
                    .writeByte(FrameHeader.VERSION)
                    .writeByte(FrameHeader.HELLO)
                    .writeInt(i));
            connection.sendFrame(FrameHeader.writeHeader(Unpooled.buffer(), FrameHeader.DATA, 1, 1, 0, 1)
                    .writeBytes(garbage));
        }
        simulator.runFor(SETTLE_TIME);
        members.forEach(member -> member.shuffle.sendBarrier(0, CanonicalPosition.atTime(5)));
        simulator.runFor(SETTLE_TIME);

        assertThat(closeCount[0]).isEqualTo(500);
        assertThat(members).allSatisfy(member -> assertThat(member.watermarks).containsExactly(5L));
    }

    /** A long partition leaves the old connection in TCP's backoff. Member 1 sends before the new one of member 0 has arrived. */
    @Test
    void neitherEndUsesASilentConnectionForANewAttempt() {
        startMembers(2, 1);
        members.forEach(member -> member.shuffle.close());
        simulator
                .getNetwork()
                .stallConnections(simulator.getHost("worker-0"), simulator.getHost("worker-1"), Duration.ofSeconds(60));
        simulator.runFor(Duration.ofSeconds(10));

        members.replaceAll(Member::startNextAttempt);
        members.forEach(member -> member.shuffle.sendBarrier(0, CanonicalPosition.atTime(5)));
        simulator.runFor(SETTLE_TIME);

        assertThat(members).allSatisfy(member -> assertThat(member.watermarks).containsExactly(5L));
    }

    private void startMembers(int memberCount, int maxCellSize) {
        List<Address> addresses = IntStream.range(0, memberCount)
                .mapToObj(index -> new Address("worker-" + index, PORT))
                .toList();
        List<ShuffleTransport> transports = addresses.stream()
                .map(address -> new ShuffleTransport(
                        simulator.addHost(address.host()).start().createEnvironment(), address))
                .toList();
        transports.forEach(ShuffleTransport::start);
        for (int index = 0; index < memberCount; index++) {
            members.add(new Member(
                    transports.get(index),
                    new ShuffleConfig(
                            1,
                            index,
                            addresses,
                            Cells.divideIntoCells(addresses, maxCellSize),
                            1,
                            0,
                            memoryBytesByIndex.applyAsInt(index))));
        }
        simulator.runFor(Duration.ofMillis(50));
    }

    /** Counts records by their last byte, which the tests set to the epoch. */
    private static final class Member implements Shuffle.Receiver {
        final ShuffleTransport transport;
        final ShuffleConfig config;
        final int index;
        final Shuffle shuffle;
        final int[] countsByEpoch = new int[4];
        final int[] countsAtBarrier = new int[4];
        final List<Long> watermarks = new ArrayList<>();
        final List<Integer> failedPeers = new ArrayList<>();

        Member(ShuffleTransport transport, ShuffleConfig config) {
            this.transport = transport;
            this.config = config;
            index = config.memberIndex();
            shuffle = new Shuffle(transport, config, this);
        }

        Member startNextAttempt() {
            return new Member(
                    transport,
                    new ShuffleConfig(
                            config.attempt() + 1, index, config.addresses(), config.cells(), 1, 0, MEMORY_BYTES));
        }

        @Override
        public void onRecord(int stageId, int keyGroup, byte[] record, int offset, int length) {
            assertThat(List.of(stageId, keyGroup)).containsExactly(255, 4095);
            countsByEpoch[record[offset + length - 1]]++;
        }

        @Override
        public void onBarrier(int round, CanonicalPosition barrier) {
            long watermark = barrier.getWatermark();
            for (int epoch = watermarks.isEmpty() ? 1 : (int) (watermarks.get(watermarks.size() - 1) / 100) + 1;
                    epoch <= watermark / 100;
                    epoch++) {
                countsAtBarrier[epoch] = countsByEpoch[epoch];
            }
            watermarks.add(watermark);
        }

        @Override
        public void onCredit() {}

        @Override
        public void onPeerFailure(int memberIndex) {
            failedPeers.add(memberIndex);
        }
    }
}
