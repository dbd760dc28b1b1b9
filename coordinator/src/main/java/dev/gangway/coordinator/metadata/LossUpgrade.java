package dev.gangway.coordinator.metadata;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.BinaryNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.gangway.protocol.cluster.SourceCheckpoint;
import dev.gangway.protocol.job.Watermarks;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Converts what releases up to 0.5.0 stored to continue a job after a loss of input, in a record before version 9. Of
 * each loss it keeps a backfill's end offset, and {@link Job.Lineage#formerLossWatermark}.
 *
 * <p>A checkpoint's state had two kinds of prefixes. A loss: 0 (1 byte), the first lost offset (8), the end of the job's
 * rows (8). A former reader state: -1 (1 byte), an offset (8), a length (4), and that many bytes.
 */
final class LossUpgrade {
    private static final long NO_LOST_OFFSET = Long.MAX_VALUE;

    private record Loss(long offset, long watermark) {}

    private LossUpgrade() {}

    static void convertLosses(ObjectNode record) {
        record.findParents("losses").stream()
                .filter(report -> report.has("timeMs"))
                .forEach(report -> ((ObjectNode) report).putArray("successions"));
        for (JsonNode job : record.findParents("firstCopyId")) {
            ((ObjectNode) job.get("history")).putObject("watermarks").putArray("samples");
            ((ObjectNode) job)
                    .putObject("lineage")
                    .putNull("predecessor")
                    .putNull("successor")
                    .put("formerLossWatermark", findLossWatermark(removePrefixes(job.at("/progress/committed"))))
                    .set("orderId", job.get("firstCopyId"));
        }
        if (record.get("changes") instanceof ArrayNode changes) {
            changes.removeIf(change -> change.has("RecordGapStates"));
            for (JsonNode change : changes) {
                removePrefixes(change.path("CommitEpoch"));
                if (change.get("RewindInput") instanceof ObjectNode rewind) {
                    List<Loss> losses = new ArrayList<>();
                    ObjectNode maxOffsets = rewind.putObject("maxOffsets");
                    rewind.remove("losses").forEachEntry((partition, loss) -> {
                        maxOffsets.set(partition, loss.get("offset"));
                        losses.add(new Loss(
                                loss.get("offset").asLong(),
                                loss.get("minWatermark").asLong()));
                    });
                    rewind.put("formerLossWatermark", findLossWatermark(losses));
                }
            }
        }
    }

    /** A backfill's loss had no watermark, and one without an offset meant that it may have rows of lost records. */
    private static long findLossWatermark(List<Loss> losses) {
        long watermark = losses.stream().mapToLong(Loss::watermark).reduce(Watermarks.MIN, Math::max);
        return watermark == Watermarks.MIN && losses.stream().anyMatch(loss -> loss.offset() == NO_LOST_OFFSET)
                ? Watermarks.MAX
                : watermark;
    }

    private static List<Loss> removePrefixes(JsonNode commit) {
        List<Loss> losses = new ArrayList<>();
        for (JsonNode checkpoint : commit.path("checkpoints")) {
            if (checkpoint.get("state") instanceof BinaryNode stored) {
                ByteBuffer state = ByteBuffer.wrap(stored.binaryValue());
                long maxOffset = NO_LOST_OFFSET;
                while (state.hasRemaining() && state.get(state.position()) <= 0) {
                    boolean isLoss = state.get() == 0;
                    long offset = state.getLong();
                    if (isLoss) {
                        losses.add(new Loss(offset, state.getLong()));
                        maxOffset = Math.min(maxOffset, offset);
                    } else {
                        state.get(new byte[state.getInt()]);
                    }
                }
                if (state.position() > 0) {
                    byte[] rest = Arrays.copyOfRange(stored.binaryValue(), state.position(), state.limit());
                    ((ObjectNode) checkpoint)
                            .put(
                                    "state",
                                    new SourceCheckpoint(0, 0, rest)
                                            .limitEndOffset(maxOffset)
                                            .state());
                }
            }
        }
        return losses;
    }
}
