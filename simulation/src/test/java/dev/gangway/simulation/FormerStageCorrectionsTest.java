package dev.gangway.simulation;

import static dev.gangway.simulation.RecoveryFixture.JOB;
import static dev.gangway.simulation.RecoveryFixture.TOPIC;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.Succession;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.job.Corrections;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.simulation.client.EventSource;
import dev.gangway.simulation.client.PartitionWriter;
import dev.gangway.simulation.client.ProducerSettings;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A late record whose rows a stage emitted before an update. */
class FormerStageCorrectionsTest {
    private static final JobSpec.Window CARDS = RecoveryFixture.createWindow(1, "card_id");
    private static final JobSpec.Window MERCHANTS = RecoveryFixture.createWindow(2, "merchant_id");

    private final RecoveryFixture fixture = new RecoveryFixture(3);

    @ParameterizedTest(name = "resizes={0}")
    @ValueSource(booleans = {false, true})
    void rowOfARemovedOrResizedStageIsCorrected(boolean resizes) throws Exception {
        JobSpec update = createUpdate(resizes);
        fixture.submitJob(RecoveryFixture.createSpec(JOB, List.of(CARDS, MERCHANTS)));
        fixture.runForSeconds(3);
        long eventTimeMs = fixture.getJob(JOB).committedWatermark() - 100;
        fixture.callAdmin((service, id) -> service.updateJob(new AdminRequest.UpdateJob(id, update)));
        sendEvent(eventTimeMs);
        fixture.runForSeconds(6);
        fixture.verifyRecords();

        String windowEnd = "\"window_end\":" + (eventTimeMs / CARDS.slideMs() + 1) * CARDS.slideMs();
        List<String> corrections = listValues(JOB + "-corrections").stream()
                .filter(value -> value.contains(windowEnd))
                .toList();
        List<String> exceptions = listValues(JOB + "-exceptions");
        assertThat(corrections).anyMatch(value -> value.contains(CARDS.outputTopic()));
        assertThat(exceptions)
                .singleElement()
                .asString()
                .contains("\"reason\":\"late\"")
                .doesNotContain("not corrected");
        assertThat(corrections)
                .contains("{\"topic\":\"merchant_id-counts\",\"deleted\":false,\"merchant_id\":1," + windowEnd
                        + ",\"count_1s\":1}");
        assertThat(fixture.cluster.refreshTopology().topics())
                .as("the former stage is deleted after corrections.max_lateness")
                .noneMatch(topic -> topic.name().contains("changelog-2"));
    }

    /** The exception precedes the update, and the stage ends before the round that would correct its row. */
    @Test
    void recordOfTheLastRoundOfARemovedStageIsCorrected() throws Exception {
        long roundMs = 10_000;
        JobSpec.Window merchants = new JobSpec.Window(
                2,
                "merchant_id",
                List.of(2 * roundMs),
                List.of("count_20s"),
                roundMs,
                MERCHANTS.emit(),
                MERCHANTS.outputTopic());
        fixture.submitJob(RecoveryFixture.createSpec(JOB, List.of(CARDS, merchants)));
        fixture.runForSeconds(3);
        long roundStartMs = (fixture.simulator.getCurrentTimeMs() / roundMs + 1) * roundMs;
        while (fixture.getJob(JOB).committedWatermark() < roundStartMs) {
            fixture.simulator.runFor(Duration.ofMillis(50));
        }
        sendEvent(roundStartMs - 1);
        fixture.simulator.runUntil(
                () -> IntStream.range(0, 4)
                        .anyMatch(partition -> fixture.findEndOffset(JOB + "-exceptions", partition) > 0),
                Duration.ofSeconds(5));
        JobSpec update = RecoveryFixture.createSpec(JOB, List.of(CARDS));
        fixture.callAdmin((service, id) -> service.updateJob(new AdminRequest.UpdateJob(id, update)));
        fixture.runForSeconds(12);
        fixture.verifyRecords();

        List<String> corrections = listValues(JOB + "-corrections");
        assertThat(corrections).anyMatch(value -> value.contains(CARDS.outputTopic()));
        assertThat(listValues(JOB + "-exceptions")).singleElement().asString().doesNotContain("not corrected");
        assertThat(corrections)
                .contains("{\"topic\":\"merchant_id-counts\",\"deleted\":false,\"merchant_id\":1,\"window_end\":"
                        + roundStartMs + ",\"count_20s\":1}");
    }

    /** With {@code losesUpdate}, the successor starts before the update's switch. */
    @ParameterizedTest(name = "resizes={0}, losesUpdate={1}")
    @CsvSource({"false,false", "true,false", "false,true", "true,true"})
    void successorCorrectsTheRowsOfAFormerStage(boolean resizes, boolean losesUpdate) {
        fixture.submitJob(extendLateness(RecoveryFixture.createSpec(JOB, List.of(CARDS, MERCHANTS))));
        fixture.runForSeconds(3);
        long eventTimeMs = fixture.getJob(JOB).committedWatermark() - 100;
        // A successor starts before the last surviving input, by up to the age of that input.
        fixture.runForSeconds(15);
        JobSpec update = extendLateness(createUpdate(resizes));
        Runnable updateJob = () -> {
            fixture.callAdmin((service, id) -> service.updateJob(new AdminRequest.UpdateJob(id, update)));
            fixture.runForSeconds(4);
        };
        if (!losesUpdate) {
            updateJob.run();
        }
        Runnable restore = fixture.saveShards(TopicKind.INPUT);
        fixture.runForSeconds(2);
        if (losesUpdate) {
            updateJob.run();
        }
        restore.run();
        fixture.runForSeconds(5);
        Succession succession = fixture.acceptDataLoss().successions().get(0);
        assertThat(succession.overlapFromMs()).isGreaterThan(eventTimeMs + 1_000);
        fixture.awaitJobProgress();
        sendEvent(eventTimeMs);
        fixture.runForSeconds(65);
        fixture.readTopics(fixture.history);

        assertThat(listValues(succession.topics().get(JOB + "-exceptions")))
                .singleElement()
                .asString()
                .contains("\"reason\":\"late\"")
                .doesNotContain("not corrected");
        String topic = succession.topics().getOrDefault(MERCHANTS.outputTopic(), MERCHANTS.outputTopic());
        assertThat(listValues(succession.topics().get(JOB + "-corrections")))
                .filteredOn(value -> value.contains(MERCHANTS.outputTopic()))
                .containsExactly("{\"topic\":\"" + topic + "\",\"deleted\":false,\"merchant_id\":1,\"window_end\":"
                        + (eventTimeMs / CARDS.slideMs() + 1) * CARDS.slideMs() + ",\"count_1s\":1}");
        assertThat(fixture.cluster.refreshTopology().topics())
                .as("the former stage is deleted after corrections.max_lateness")
                .noneMatch(info -> info.name().startsWith(succession.successor() + ":")
                        && info.name().contains("changelog-2"));
    }

    /** The default {@code corrections.max_lateness} is the retention. */
    private static JobSpec extendLateness(JobSpec spec) {
        JobSpec.Deduplicate ids = spec.deduplicate().replaceRetention(60_000);
        return spec.replaceStages(JOB, ids, spec.windows()).replaceCorrections(Corrections.createDefault(JOB, ids));
    }

    private static JobSpec createUpdate(boolean resizes) {
        JobSpec.Window resized = new JobSpec.Window(
                2,
                "merchant_id",
                List.of(500L),
                List.of("count_500ms"),
                MERCHANTS.slideMs(),
                MERCHANTS.emit(),
                MERCHANTS.outputTopic());
        return RecoveryFixture.createSpec(JOB, resizes ? List.of(CARDS, resized) : List.of(CARDS));
    }

    private void sendEvent(long eventTimeMs) {
        String event = "{\"event_id\":\"late\",\"card_id\":1,\"merchant_id\":1,\"event_time\":" + eventTimeMs + "}";
        new PartitionWriter(
                        fixture.cluster,
                        fixture.history,
                        new ProducerSettings(1, TOPIC, ProducerSettings.Traffic.IRREGULAR, 1_000),
                        0)
                .addBatch(List.of(new EventSource.Value(event.getBytes(UTF_8), false)));
    }

    private List<String> listValues(String topic) {
        return fixture.history.listRecords(topic).stream()
                .map(row -> new String(row.value(), UTF_8))
                .toList();
    }
}
