package dev.gangway.operators.pipeline;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.operators.source.InputBatches;
import dev.gangway.operators.source.SourceOperator;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A missing window key concerns only its stage. The partition's watermark is 950. */
class MissingKeyTest {
    private static final JobSpec.Window CARDS = createWindow(1, "card");
    private static final JobSpec.Window MERCHANTS = createWindow(2, "merchant");

    private static JobSpec.Window createWindow(int stageId, String keyField) {
        return new JobSpec.Window(
                stageId, keyField, List.of(10_000L), List.of("c0"), 1, JobSpec.Emit.ON_EVENT, "counts" + stageId);
    }

    private static Pipeline runJob(JobSpec job, String... values) {
        Pipeline pipeline = new Pipeline(job);
        List<byte[]> records = Arrays.stream(values)
                .map(value -> value.replace('\'', '"').getBytes(UTF_8))
                .toList();
        new SourceOperator(job, pipeline.executor.getSourceEdges())
                .startReader(0, 0, 0)
                .readBatches(InputBatches.createBatch(0, 1000, records), List.of(), 1000);
        pipeline.completeBarrier(Watermarks.MAX);
        return pipeline;
    }

    private static List<String> listExceptions(Pipeline pipeline) {
        return pipeline.exceptionRows.listRows().stream()
                .map(RecordedTopic.Row::parseValue)
                .map(row -> row.get("offset") + " " + row.get("reason").asText() + " " + row.get("watermark") + " "
                        + row.get("detail").asText())
                .toList();
    }

    @ParameterizedTest
    @ValueSource(longs = {Jobs.NO_DEDUPLICATION, 1000})
    void onlyTheStageWithoutItsKeySkipsTheEvent(long retentionMs) {
        Pipeline pipeline = runJob(
                Jobs.createJob(1, retentionMs, CARDS, MERCHANTS, createWindow(3, "merchant")),
                "{'id':1,'card':7,'merchant':8,'time':990}",
                "{'id':2,'card':7,'merchant':null,'time':991}",
                "{'id':3,'card':7,'merchant':8,'time':992}",
                "{'id':4,'card':'" + "x".repeat(257) + "','time':900}");

        assertThat(pipeline.windowStages.get(0).listRowsByKey())
                .isEqualTo(Map.of("7", List.of(List.of(991L, 1L), List.of(992L, 2L), List.of(993L, 3L))));
        assertThat(pipeline.windowStages.get(1).listRowsByKey())
                .isEqualTo(Map.of("8", List.of(List.of(991L, 1L), List.of(993L, 2L))));
        assertThat(listExceptions(pipeline))
                .containsExactly(
                        "3 missing_key 950 field card: key has more than 256 bytes; field merchant: missing",
                        "3 late 950 time is 50 ms late",
                        "1 missing_key 950 field merchant: value is null");
    }

    @Test
    void canonicalCopiesDoNotDependOnTheStages() {
        String[] values = {
            "{'id':1,'card':7,'time':990}",
            "{'id':1,'card':7,'merchant':8,'time':991}",
            "{'id':1,'card':7,'time':990}",
            "{'id':'','card':7,'merchant':8,'time':992}"
        };
        Pipeline withoutStage = runJob(Jobs.createJob(1, 1000, CARDS), values);
        Pipeline withStage = runJob(Jobs.createJob(1, 1000, CARDS, MERCHANTS), values);

        for (Pipeline pipeline : List.of(withoutStage, withStage)) {
            assertThat(pipeline.uniqueRows.listRows())
                    .extracting(RecordedTopic.Row::value)
                    .containsExactly(values[0].replace('\'', '"'));
        }
        assertThat(withStage.windowStages.get(1).listRowsByKey()).isEmpty();
        assertThat(listExceptions(withStage))
                .containsExactly(
                        "3 malformed 950 field id: value is empty", "0 missing_key 950 field merchant: missing");
    }
}
