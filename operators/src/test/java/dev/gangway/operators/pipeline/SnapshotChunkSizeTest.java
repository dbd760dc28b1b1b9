package dev.gangway.operators.pipeline;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.operators.cold.ColdStore;
import dev.gangway.operators.cold.ColdTier;
import dev.gangway.operators.cold.MemoryLog;
import dev.gangway.operators.format.decoder.EventDecoder;
import dev.gangway.operators.format.value.DecodedEvent;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.WindowRules;
import dev.gangway.testsupport.KnownIssue;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/**
 * Open bugs in which one chunk of a snapshot grows with the state. A chunk is one request, so above 64 MiB the log never accepts it.
 * These states have a few MB.
 */
class SnapshotChunkSizeTest {
    private static final long HOUR_MS = 3_600_000;
    private static final long END_MS = 20 * HOUR_MS;
    private static final int MAX_CHUNK_BYTES = 8 * ColdStore.CHUNK_BYTES;

    private final MemoryLog log = new MemoryLog(new Random(1));
    private Pipeline pipeline;
    private EventDecoder decoder;
    private ColdTier tier;
    private long nextOffset;

    /** Each key keeps all of its values, and a chunk ends only after a segment of the key table. */
    @Test
    void minimumOfRisingValuesIsSplitIntoChunks() throws Exception {
        startStage(
                1_000, List.of(new WindowRules.Aggregate("first_seen", WindowRules.Function.MIN, "value", null, null)));
        for (int index = 0; index < 200_000; index++) {
            long timeMs = index * 300L;
            sendEvent("key-" + index % 1_000, 1_700_000_000_000L + timeMs, timeMs, timeMs);
        }

        expectOversizedChunk("G45");
    }

    /** A chunk ends only after all late events of a slide. */
    @Test
    void lateEventsOfOneSlideAreSplitIntoChunks() throws Exception {
        startStage(HOUR_MS, List.of());
        String prefix = "x".repeat(200);
        sendEvent(prefix, 0, 0, 0);
        for (int index = 0; index < 12_000; index++) {
            sendEvent(prefix + index % 1_000, 0, HOUR_MS + index, 15 * HOUR_MS + index * 10L);
        }

        expectOversizedChunk("G46");
    }

    private void startStage(long slideMs, List<WindowRules.Aggregate> aggregates) {
        JobSpec.Window window = Jobs.createWindow(1, JobSpec.Emit.ON_EVENT, slideMs, 24 * HOUR_MS)
                .replaceRules(new WindowRules(List.of(), null, aggregates, null, List.of()));
        JobSpec job = Jobs.createJob(1, Jobs.NO_DEDUPLICATION, window);
        pipeline = new Pipeline(job);
        decoder = EventDecoder.createDecoder(job);
        tier = pipeline.windowStages.get(0).groups[0].createColdTier();
        tier.attachStore(log.new Store(true));
    }

    private void sendEvent(String key, long value, long eventTimeMs, long effectiveTimeMs) {
        byte[] json = ("{\"key\":\"" + key + "\",\"value\":" + value + ",\"time\":0}").getBytes(UTF_8);
        DecodedEvent event = decoder.decodeValue(json, 0, json.length);
        event.setWatermark(effectiveTimeMs);
        event.setEventTimeMs(eventTimeMs);
        event.setValue(json, 0, json.length);
        pipeline.executor
                .getSourceEdges()
                .onEvent(event, effectiveTimeMs, eventTimeMs < effectiveTimeMs, 0, nextOffset++);
    }

    /** Commits all events, and spills them, which makes a snapshot due. */
    private void expectOversizedChunk(String issueId) throws Exception {
        pipeline.completeBarrier(END_MS);
        pipeline.windowStages.get(0).changelog.getBatches().forEach(batch -> log.appendChangelog(batch.bytes()));
        for (int commit = 0; commit < 2; commit++) {
            tier.maintainTier(1);
            log.runTasks(Integer.MAX_VALUE);
        }
        int chunkBytes = log.findMaxChunkBytes();

        KnownIssue.expectFailure(
                issueId,
                "bytes of the largest chunk",
                () -> assertThat(chunkBytes).as("bytes of the largest chunk").isLessThanOrEqualTo(MAX_CHUNK_BYTES));
    }
}
