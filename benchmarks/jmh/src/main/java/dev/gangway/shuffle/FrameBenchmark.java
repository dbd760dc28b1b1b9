package dev.gangway.shuffle;

import dev.gangway.benchmarks.CpuBenchmark;
import dev.gangway.benchmarks.CpuTimer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.Param;

/** Encodes records into a shuffle frame and delivers them, without a network. An event here is one record. */
public class FrameBenchmark extends CpuBenchmark implements RecordBuffer.RecordSink {
    private static final int FRAME_BYTES = 64 << 10;

    /** The sizes of a count and of an event of the standard load. */
    @Param({"14", "80"})
    public int recordBytes;

    private final byte[] record = new byte[256];
    private final RecordBuffer sender = new RecordBuffer();
    private final RecordBuffer receiver = new RecordBuffer();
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
            sender.drainToFrame(frame.clear(), 0);
        });
        CpuTimer.measureSection("decode", () -> {
            frame.skipBytes(FrameHeader.SECTION_HEADER_BYTES);
            receiver.addSection(frame, frame.readableBytes());
            receiver.drainToSink(this);
        });
        return checksum;
    }

    @Override
    public void addRecord(int indexInCell, int stageId, int keyGroup, byte[] bytes, int offset, int length) {
        checksum += keyGroup + bytes[offset] + length;
    }
}
