package dev.gangway.coordinator.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class LossUpgradeTest {
    /** The state has version 6 and the end offset 1000, which takes two bytes as a zigzag varint. */
    @Test
    void checkpointLosesItsPrefixesAndEndsAtTheLoss() throws Exception {
        byte[] state = ByteBuffer.allocate(36)
                .put((byte) 0)
                .putLong(5)
                .putLong(7_000)
                .put((byte) -1)
                .putLong(5)
                .putInt(2)
                .put(new byte[] {6, 0})
                .put(new byte[] {6, (byte) 0xd0, 0x0f, 42})
                .array();
        ObjectNode record = new ObjectMapper().createObjectNode();
        ObjectNode job = record.putArray("jobs").addObject().put("firstCopyId", 3);
        job.putObject("history");
        ObjectNode checkpoint =
                job.withArray("/progress/committed/checkpoints").addObject().put("state", state);

        LossUpgrade.convertLosses(record);

        assertThat(checkpoint.get("state").binaryValue()).containsExactly(6, 10, 42);
        assertThat(job.at("/lineage/formerLossWatermark").asLong()).isEqualTo(7_000);
    }
}
