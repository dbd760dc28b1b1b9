package dev.gangway.shuffle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.gangway.protocol.job.CanonicalPosition;
import dev.gangway.runtime.Address;
import dev.gangway.runtime.Environment;
import dev.gangway.runtime.EventLoop;
import dev.gangway.runtime.netty.NettyRuntime;
import dev.gangway.testsupport.TestPorts;
import io.netty.buffer.PooledByteBufAllocator;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.Test;

/** Three members on three loopback addresses, with Netty's sockets and pooled buffers. A stall stops the reads of one socket. */
final class SocketDetourTest {
    private static final int MEMBER_COUNT = 3;
    private static final long MEMORY_BYTES = 16 << 20;
    private static final long TICK_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(5);
    private static final int STALL_TICK_COUNT = 10;

    private final Queue<Throwable> fatalErrors = new ConcurrentLinkedQueue<>();
    private final List<Address> addresses = IntStream.rangeClosed(1, MEMBER_COUNT)
            .mapToObj(host -> new Address("127.0.0." + host, TestPorts.allocatePort()))
            .toList();
    private final List<Member> members = new ArrayList<>();

    @Test
    void bypassesStalledSocketsAndReleasesAllBuffers() {
        try (NettyRuntime runtime = new NettyRuntime(null, fatalErrors::add)) {
            for (int index = 0; index < MEMBER_COUNT; index++) {
                members.add(new Member(index, runtime.createEnvironment("member-" + index, 0)));
            }
            members.forEach(member -> member.runOnLoop(member.transport::start));
            members.forEach(member -> member.runOnLoop(member::openShuffle));
            members.forEach(member -> member.runOnLoop(member::runTick));

            for (Member receiver : members) {
                for (Member sender : members) {
                    if (receiver.index != sender.index) {
                        // A detour has a maximum duration, which a starved thread may exceed. The next stall starts
                        // another.
                        createWait().until(() -> tryBypassStall(sender, receiver));
                        awaitRecords(sender, receiver);
                    }
                }
            }

            // The attempt ends during a detour, while frames are retained and queued.
            Member first = members.get(0);
            first.setReadEnabled(members.get(1), false);
            awaitRecords(members.get(2), first);
            members.forEach(member -> member.runOnLoop(member::closeShuffle));
        }

        assertThat(fatalErrors).isEmpty();
        // Each loop's receive buffer is released after its thread has ended.
        createWait()
                .untilAsserted(() -> assertThat(countPinnedBytes())
                        .as("bytes of unreleased buffers")
                        .isZero());
    }

    /** Returns whether records arrived that were sent after the receiver had stopped reading the direct connection. */
    private boolean tryBypassStall(Member sender, Member receiver) {
        awaitRecords(sender, receiver);
        receiver.setReadEnabled(sender, false);
        BooleanSupplier hasArrived = watchRecords(sender, receiver);
        long deadlineNs = System.nanoTime() + Detour.MAX_DURATION_NS;
        createWait().until(() -> hasArrived.getAsBoolean() || System.nanoTime() - deadlineNs > 0);
        boolean isBypassed = hasArrived.getAsBoolean();
        receiver.setReadEnabled(sender, true);
        return isBypassed;
    }

    private void awaitRecords(Member sender, Member receiver) {
        createWait().until(watchRecords(sender, receiver)::getAsBoolean);
    }

    /** The result tells whether the sender's next {@link #STALL_TICK_COUNT} records have arrived. */
    private static BooleanSupplier watchRecords(Member sender, Member receiver) {
        int expectedCount = sender.callOnLoop(() -> sender.tickCount) + STALL_TICK_COUNT;
        return () -> receiver.callOnLoop(() -> receiver.receivedCounts[sender.index] >= expectedCount);
    }

    private ConditionFactory createWait() {
        return await().pollInSameThread()
                .pollInterval(Duration.ofMillis(5))
                .atMost(Duration.ofSeconds(60))
                .failFast(() -> assertThat(fatalErrors).isEmpty());
    }

    /** Unlike Netty's leak detector, this count needs no garbage collection. No other test of this module uses the pool. */
    private static long countPinnedBytes() {
        return PooledByteBufAllocator.DEFAULT.pinnedDirectMemory() + PooledByteBufAllocator.DEFAULT.pinnedHeapMemory();
    }

    /** The sender and the index determine every byte, so a buffer that is reused too early shows. */
    private static byte[] createRecord(int sender, int recordIndex) {
        Random random = new Random((long) recordIndex * MEMBER_COUNT + sender);
        byte[] record = new byte[Integer.BYTES + random.nextInt(1 << random.nextInt(15))];
        random.nextBytes(record);
        return ByteBuffer.wrap(record).putInt(recordIndex).array();
    }

    /** Sends each member one record before each barrier. It asserts that records arrive once, in order, and before their barrier. */
    private final class Member implements Shuffle.Receiver {
        final int index;
        final EventLoop loop;
        final ShuffleTransport transport;
        final int[] receivedCounts = new int[MEMBER_COUNT];
        Shuffle shuffle;
        int tickCount;
        boolean isClosed;

        Member(int index, Environment environment) {
            this.index = index;
            loop = environment.loop();
            transport = new ShuffleTransport(environment, addresses.get(index));
        }

        void openShuffle() {
            shuffle = new Shuffle(
                    transport,
                    new ShuffleConfig(1, index, addresses, Cells.chooseCells(addresses), 1, 0, MEMORY_BYTES),
                    this);
        }

        void closeShuffle() {
            isClosed = true;
            shuffle.close();
        }

        void runTick() {
            if (isClosed) {
                return;
            }
            if (shuffle.isWritable(0)) {
                byte[] record = createRecord(index, tickCount++);
                for (int destination = 0; destination < MEMBER_COUNT; destination++) {
                    shuffle.sendRecord(0, destination, 0, index, record, 0, record.length);
                }
                shuffle.sendBarrier(0, CanonicalPosition.atTime(tickCount));
            }
            loop.scheduleTask(TICK_INTERVAL_NS, this::runTick);
        }

        void setReadEnabled(Member peer, boolean enabled) {
            runOnLoop(() -> transport.getOrConnect(addresses.get(peer.index)).setReadEnabled(enabled));
        }

        void runOnLoop(Runnable task) {
            CompletableFuture.runAsync(task, loop::executeTask)
                    .orTimeout(60, TimeUnit.SECONDS)
                    .join();
        }

        <T> T callOnLoop(Supplier<T> task) {
            return CompletableFuture.supplyAsync(task, loop::executeTask)
                    .orTimeout(60, TimeUnit.SECONDS)
                    .join();
        }

        @Override
        public void onRecord(int stageId, int sender, byte[] record, int offset, int length) {
            assertThat(Arrays.copyOfRange(record, offset, offset + length))
                    .isEqualTo(createRecord(sender, receivedCounts[sender]++));
        }

        @Override
        public void onBarrier(int round, CanonicalPosition barrier) {
            assertThat(Arrays.stream(receivedCounts)).allMatch(count -> count >= barrier.getWatermark());
        }

        @Override
        public void onCredit() {}

        @Override
        public void onPeerFailure(int memberIndex) {
            throw new AssertionError("member=" + index + " has lost its connection to member=" + memberIndex);
        }
    }
}
