package dev.gangway.worker.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.operators.state.ChangelogBatches;
import dev.gangway.protocol.log.RecordBatches;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** A changelog partition in memory, which a {@link StepCollector} reads in responses of random sizes. */
public final class StoredChangelog {
    private final List<byte[]> batches = new ArrayList<>();

    public void appendBatch(byte[] batch) {
        if (!batches.isEmpty()) {
            assertThat(ChangelogBatches.getTimestamp(batch))
                    .isGreaterThanOrEqualTo(ChangelogBatches.getTimestamp(batches.get(batches.size() - 1)));
        }
        batches.add(ByteBuffer.wrap(batch.clone())
                .putLong(RecordBatches.BASE_OFFSET_OFFSET, batches.size())
                .array());
    }

    public List<byte[]> readBatches(long maxTimestamp, Random random) {
        List<byte[]> result = new ArrayList<>();
        long afterTimestamp = Long.MIN_VALUE;
        StepCollector steps = new StepCollector(maxTimestamp);
        while (true) {
            ByteBuf payload = Unpooled.buffer();
            int offset = (int) steps.getNextOffset();
            for (int remainingCount = random.nextInt(1, 5); remainingCount > 0 && offset < batches.size(); offset++) {
                if (ChangelogBatches.getTimestamp(batches.get(offset)) > afterTimestamp) {
                    payload.writeBytes(batches.get(offset));
                    remainingCount--;
                }
            }
            ChangelogFetcher.Batches response = steps.addResponse(payload, offset == batches.size());
            if (response != null) {
                result.addAll(response.batches());
                if (response.result() == ChangelogFetcher.Result.COMPLETE) {
                    return result;
                }
                afterTimestamp = response.getLastTimestamp();
                steps = new StepCollector(maxTimestamp);
            }
        }
    }
}
