package dev.gangway.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.gangway.systemtests.support.Event;
import dev.gangway.systemtests.support.EventProducer;
import dev.gangway.systemtests.support.TestCluster;
import dev.gangway.systemtests.support.TestJob;
import dev.gangway.systemtests.support.Waiting;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Status names where the load is, and how much of its limits each node uses. */
class CapacityTest {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster("--workers=2 --log-nodes=1 --coordinators=1");

    private static final long HOT_CARD = 4_929_123_456_789_012L;

    @Test
    void namesTheHotPartitionAndKeyGroupButNoKey() throws Exception {
        TestJob job = CLUSTER.createJob("hot", 4).submitJob();
        AtomicLong eventId = new AtomicLong();
        JsonNode status;
        try (EventProducer producer = job.createProducer()) {
            status = Waiting.waitUntil(
                    () -> {
                        long timeMs = Event.getUpcomingTimeMs();
                        for (int index = 0; index < 100; index++) {
                            boolean isHot = index % 5 > 0;
                            Event event = new Event(eventId.incrementAndGet(), isHot ? HOT_CARD : index, timeMs);
                            producer.sendValue(isHot ? 2 : index % 2, event.encodeAvro());
                        }
                        return job.getStatus();
                    },
                    value -> value.at("/metrics/hottest_partitions").size() == 3
                            && value.at("/metrics/hottest_key_groups/0/share").asDouble() > 0.7
                            && value.at("/metrics/hottest_key_groups/0/share").asDouble() < 0.95);
        }

        assertThat(status.at("/metrics/hottest_partitions/0/index").asInt()).isEqualTo(2);
        assertThat(status.at("/metrics/hottest_partitions/0/worker").asText()).startsWith("worker-");
        assertThat(status.at("/metrics/hottest_key_groups/0/output_topic").asText())
                .isEqualTo(job.getTopic(TestJob.CARD_COUNTS));
        assertThat(status.toString()).doesNotContain(Long.toString(HOT_CARD));
    }

    @Test
    void everyNodeReportsItsCpuAndHeap() {
        JsonNode nodes = Waiting.waitUntil(
                () -> CLUSTER.queryJson("cluster status").get("nodes"),
                value -> value.findValues("cpu_cores").size() == 4);

        assertThat(nodes.findValues("usage")).allSatisfy(usage -> {
            assertThat(usage.get("busiest_thread_ratio").asDouble())
                    .isPositive()
                    .isLessThanOrEqualTo(1);
            assertThat(usage.get("heap_bytes").asLong())
                    .isBetween(1L << 20, usage.get("heap_limit_bytes").asLong());
        });
    }
}
