package dev.gangway.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.job.CanonicalPosition;
import dev.gangway.runtime.Address;
import dev.gangway.runtime.Connection;
import dev.gangway.runtime.Environment;
import dev.gangway.runtime.EventLoop;
import dev.gangway.runtime.Network;
import dev.gangway.simulatedruntime.SimulatedHost;
import dev.gangway.simulatedruntime.Simulator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Members that shuffle like a job: readers start a barrier every 20 ms, and each round's barrier starts the next round.
 * Every member asserts that it gets each record once, in its sender's order, and before its barrier.
 */
final class SteadyGroup {
    static final long MEMORY_BYTES = 4 << 20;
    private static final long BARRIER_INTERVAL_MS = 20;
    private static final int RECORDS_PER_BARRIER = 4;

    final Simulator simulator;
    final Cells cells;

    /** For each member and barrier, the time from its start until the last round has delivered it. */
    final List<Long> latenciesMs = new ArrayList<>();

    private final UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(false, true);
    private final List<Address> addresses;
    private final List<Member> members = new ArrayList<>();
    private final int roundCount;
    private long frameCount;
    private long directBytes;
    private long duplicateBytes;
    private int recordBytes = 16;

    SteadyGroup(long seed, int memberCount, int membersPerHost, int roundCount) {
        this.roundCount = roundCount;
        simulator = new Simulator(seed);
        simulator.getNetwork().setLatency(Duration.ofNanos(800_000), Duration.ofNanos(1_200_000));
        addresses = IntStream.range(0, memberCount)
                .mapToObj(index -> new Address("host-" + index / membersPerHost, 7000 + index))
                .toList();
        cells = Cells.chooseCells(addresses);
        for (int index = 0; index < memberCount; index++) {
            members.add(new Member(index, simulator.addHost("member-" + index)));
        }
        simulator.runFor(Duration.ofMillis(10));
        members.forEach(Member::runTick);
        simulator.runFor(Duration.ofMillis(200));
        latenciesMs.clear();
    }

    SimulatedHost getHost(int member) {
        return members.get(member).host;
    }

    void setRecordBytes(int byteCount) {
        recordBytes = byteCount;
    }

    /** Stalls the connections between all members of the two members' hosts. */
    void stallHosts(int first, int second, long durationMs) {
        for (Member one : listHostMembers(first)) {
            for (Member other : listHostMembers(second)) {
                simulator.getNetwork().stallConnections(one.host, other.host, Duration.ofMillis(durationMs));
            }
        }
    }

    /** Runs for {@code durationMs}, and returns the number of frames that were received meanwhile. */
    long countFrames(long durationMs) {
        long startCount = frameCount;
        simulator.runFor(Duration.ofMillis(durationMs));
        return frameCount - startCount;
    }

    /** Runs {@code task}, and returns the bytes on both hops of all detours for each byte that arrived directly. */
    double measureDuplicateShare(Runnable task) {
        directBytes = 0;
        duplicateBytes = 0;
        task.run();
        return (double) duplicateBytes / directBytes;
    }

    /** Runs for {@code durationMs}, and returns the longest latency since the last call, including that of a pending barrier. */
    long measureMaxLatencyMs(long durationMs) {
        simulator.runFor(Duration.ofMillis(durationMs));
        members.forEach(member -> latenciesMs.add(getTimeMs() - member.finishedWatermark - BARRIER_INTERVAL_MS));
        long maxMs = latenciesMs.stream().mapToLong(Long::longValue).max().orElseThrow();
        latenciesMs.clear();
        return maxMs;
    }

    long getAllocatedBytes() {
        return allocator.metric().usedHeapMemory();
    }

    void close() {
        members.forEach(member -> member.shuffle.close());
    }

    private List<Member> listHostMembers(int member) {
        String host = addresses.get(member).host();
        return members.stream()
                .filter(other -> addresses.get(other.index).host().equals(host))
                .toList();
    }

    private long getTimeMs() {
        return TimeUnit.NANOSECONDS.toMillis(simulator.getElapsedNs());
    }

    private final class Member implements Shuffle.Receiver {
        final int index;
        final SimulatedHost host;
        final EventLoop loop;
        final Shuffle shuffle;
        final int[][] sentCounts = new int[roundCount][addresses.size()];
        final int[][] receivedCounts = new int[roundCount][addresses.size()];
        final long[] receivedWatermarks = new long[roundCount];
        long finishedWatermark;

        Member(int index, SimulatedHost host) {
            this.index = index;
            this.host = host;
            Environment environment = host.start().createEnvironment();
            loop = environment.loop();
            ShuffleTransport transport = new ShuffleTransport(
                    new Environment(loop, new MeteredNetwork(environment.network())), addresses.get(index));
            transport.start();
            shuffle = new Shuffle(
                    transport, new ShuffleConfig(1, index, addresses, cells, roundCount, 0, MEMORY_BYTES), this);
        }

        void runTick() {
            if (cells.findReader(index) != index) {
                shuffle.sendBarrier(0, CanonicalPosition.atTime(Long.MAX_VALUE));
                return;
            }
            long watermark = getTimeMs() / BARRIER_INTERVAL_MS * BARRIER_INTERVAL_MS;
            if (watermark > 0) {
                sendRound(0, watermark);
            }
            loop.scheduleTask(
                    TimeUnit.MILLISECONDS.toNanos(watermark + BARRIER_INTERVAL_MS - getTimeMs())
                            + loop.getRandom().nextLong(2_000_000),
                    this::runTick);
        }

        void sendRound(int round, long watermark) {
            for (int count = 0; count < RECORDS_PER_BARRIER && shuffle.isWritable(round); count++) {
                int destination = loop.getRandom().nextInt(addresses.size());
                byte[] record = ByteBuffer.allocate(recordBytes)
                        .putInt(sentCounts[round][destination]++)
                        .putLong(watermark)
                        .array();
                shuffle.sendRecord(round, destination, round, index, record, 0, record.length);
            }
            shuffle.sendBarrier(round, CanonicalPosition.atTime(watermark));
        }

        @Override
        public void onRecord(int round, int sender, byte[] record, int offset, int length) {
            ByteBuffer fields = ByteBuffer.wrap(record, offset, length);
            assertThat(fields.getInt()).isEqualTo(receivedCounts[round][sender]++);
            assertThat(fields.getLong()).isGreaterThan(receivedWatermarks[round]);
        }

        @Override
        public void onBarrier(int round, CanonicalPosition barrier) {
            long watermark = barrier.getWatermark();
            receivedWatermarks[round] = watermark;
            if (round + 1 < roundCount) {
                loop.executeTask(() -> sendRound(round + 1, watermark));
                return;
            }
            while (finishedWatermark < watermark) {
                finishedWatermark += BARRIER_INTERVAL_MS;
                latenciesMs.add(getTimeMs() - finishedWatermark);
            }
        }

        @Override
        public void onCredit() {}

        @Override
        public void onPeerFailure(int memberIndex) {
            throw new AssertionError("member=" + index + " has lost its connection to member=" + memberIndex);
        }
    }

    /** Counts the received frames and the allocated bytes of the whole group. */
    private final class MeteredNetwork implements Network {
        private final Network delegate;

        MeteredNetwork(Network delegate) {
            this.delegate = delegate;
        }

        @Override
        public void listen(Address address, Function<Connection, Connection.Listener> acceptor) {
            delegate.listen(address, acceptor.andThen(this::wrapListener));
        }

        @Override
        public Connection connect(Address address, Connection.Listener listener) {
            return delegate.connect(address, wrapListener(listener));
        }

        @Override
        public void probeAddress(Address address, Runnable onHandshake) {
            delegate.probeAddress(address, onHandshake);
        }

        @Override
        public Runnable watchAddress(Address address, Consumer<Boolean> onEnd) {
            return delegate.watchAddress(address, onEnd);
        }

        @Override
        public ByteBufAllocator getAllocator() {
            return allocator;
        }

        private Connection.Listener wrapListener(Connection.Listener listener) {
            return new Connection.Listener() {
                @Override
                public void onFrame(ByteBuf frame) {
                    frameCount++;
                    if (frame.getByte(FrameHeader.TYPE_OFFSET) == FrameHeader.DATA) {
                        boolean duplicate = FrameHeader.hasFlag(frame, FrameHeader.DETOUR_FLAG);
                        duplicateBytes += duplicate ? frame.readableBytes() : 0;
                        directBytes += duplicate ? 0 : frame.readableBytes();
                    }
                    listener.onFrame(frame);
                }

                @Override
                public void onClose() {
                    listener.onClose();
                }
            };
        }
    }
}
