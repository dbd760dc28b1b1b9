package dev.gangway.benchmarks;

import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.value.DecodedEvent;
import dev.gangway.operators.format.value.Key;
import dev.gangway.operators.source.EventSink;
import dev.gangway.operators.source.PartitionReader;
import dev.gangway.operators.source.SourceOperator;
import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Setup;

/** The source alone, from record batches to decoded events, with warm caches. */
public class DecodingBenchmark extends CpuBenchmark {
    private static final int EVENTS_PER_MS = 250;
    private static final int DURATION_MS = 200;

    /** See {@link Workload#parseWorkload}. */
    @Param({"STANDARD", "STRING_IDS+STRING_CARDS", "JSON", "LZ4", "SNAPPY", "ZSTD", "GZIP"})
    public String options;

    private SourceOperator source;
    private ByteBuf[] batches;
    private long checksum;

    @Setup
    public void generateInput() {
        Workload workload = Workload.parseWorkload(EVENTS_PER_MS, 1, options);
        batches = new InputGenerator(workload).generateBatches(BenchmarkMember.START_MS, DURATION_MS);
        source = new SourceOperator(workload.createJob(), new EventSink() {
            @Override
            public void onEvent(DecodedEvent event, long effectiveTime, boolean late, int partition, long offset) {
                checksum += effectiveTime + event.getId().getLength();
            }

            @Override
            public void onException(@Nullable Key id, long effectiveTime, int partition, long offset, ByteWriter row) {
                throw new IllegalStateException(new String(row.toByteArray(), StandardCharsets.UTF_8));
            }
        });
    }

    @Benchmark
    public long decodeBatches() {
        CpuTimer.countEvents((long) EVENTS_PER_MS * DURATION_MS);
        for (ByteBuf partition : batches) {
            PartitionReader reader = source.startReader(0, 0, 0);
            CpuTimer.measureSection(
                    "source", () -> reader.readBatches(partition, List.of(), BenchmarkMember.START_MS + DURATION_MS));
        }
        return checksum;
    }
}
