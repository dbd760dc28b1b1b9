package dev.gangway.shuffle;

import dev.gangway.protocol.job.CanonicalPosition;
import dev.gangway.benchmarks.CpuBenchmark;
import dev.gangway.benchmarks.CpuTimer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.Param;

/** Encodes records into a shuffle frame and delivers them, without a network. An event here is one record. */
public class FrameBenchmark extends CpuBenchmark implements Shuffle.Receiver {
    private static final int FRAME_BYTES = 64 << 10;

    /** The sizes of a count and of an event of the standard load. */
    @Param({"14", "80"})
    public int recordBytes;

    private final byte[] record = new byte[256];
    private final SectionWriter sender = new SectionWriter();
    private final SectionReader receiver = new SectionReader();
    private final ByteBuf frame = Unpooled.directBuffer();
    private long checksum;

    @Benchmark
    public long transferFrame() {
        int recordCount = FRAME_BYTES / recordBytes;
        CpuTimer.countEvents(recordCount);
        CpuTimer.measureSection("encode", () -> {
            for (int index = 0; index < recordCount; index++) {
                sender.addRecord(0, 1, index & 0xFF, record, 0, recordBytes);
            }
            sender.drainToFrame(frame.clear());
        });
        CpuTimer.measureSection("decode", () -> {
            receiver.readFrame(frame);
            while (receiver.moveToNextSection()) {
                receiver.deliverRecords(this);
            }
        });
        return checksum;
    }

    @Override
    public void onRecord(int stageId, int keyGroup, byte[] bytes, int offset, int length) {
        checksum += keyGroup + bytes[offset] + length;
    }

    @Override
    public void onBarrier(int round, CanonicalPosition barrier) {}

    @Override
    public void onCredit() {}

    @Override
    public void onPeerFailure(int memberIndex) {}
}
