package dev.gangway.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.SourceBuilder;
import dev.gangway.simulatedruntime.SimulatedHost;
import dev.gangway.simulatedruntime.Simulator;
import dev.gangway.testsupport.KnownIssue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An application sends an event again after an accepted loss. The event's row was visible, but not yet committed. */
class ResentInputTest {
    private static final int LOST_PARTITION = 0;
    private static final int INTACT_PARTITION = 3;
    private static final JobSpec EVENT_TIME_JOB =
            CountingFixture.createJob("job", null, JobSpec.Mode.LIVE, JobSpec.Source.EARLIEST);

    private final RecoveryFixture base = new RecoveryFixture(new Simulator(1), 3, "");
    private final CountingFixture fixture = new CountingFixture(base);

    @BeforeEach
    void createTopicWithTwoShards() {
        base.runForSeconds(3);
        base.callAdmin((service, requestId) -> service.createTopic(
                new AdminRequest.CreateTopic(requestId, RecoveryFixture.TOPIC, 4, null, null, null)));
        assertThat(findShardId(INTACT_PARTITION)).isNotEqualTo(findShardId(LOST_PARTITION));
    }

    @ParameterizedTest
    @ValueSource(ints = {LOST_PARTITION, INTACT_PARTITION})
    void eventIsExpired(int partition) {
        resendAfterLoss(EVENT_TIME_JOB, partition);

        assertThat(readUniqueRows(77)).hasSize(1);
        assertThat(fixture.readRows("job-exceptions"))
                .singleElement()
                .asString()
                .contains("expired", "accepted loss");
    }

    @Test
    void eventIsNotEmittedAgainIfItsRowIsLostToo() throws Exception {
        resendAfterLoss(EVENT_TIME_JOB, LOST_PARTITION, TopicKind.INPUT, TopicKind.OUTPUT, TopicKind.CHANGELOG);

        List<String> rows = readUniqueRows(77);
        KnownIssue.expectFailure(
                "repeat-of-uncommitted-row", "card", () -> assertThat(rows).isEmpty());
    }

    @Test
    void jobWithoutEventTimeEmitsEventOnce() throws Exception {
        JobSpec.Source source = new SourceBuilder(RecoveryFixture.TOPIC, JobSpec.Format.JSON)
                .setEventTimeField(null)
                .setMaxOutOfOrdernessMs(0)
                .setFailoverTimeoutMs(5_000)
                .buildSource();
        JobSpec.Deduplicate deduplicate = new JobSpec.Deduplicate("id", 600_000, "job-unique");
        resendAfterLoss(new JobSpec("job", 2, 1, 4, source, deduplicate, List.of(), "job-exceptions"), LOST_PARTITION);

        List<String> rows = readUniqueRows(77);
        KnownIssue.expectFailure(
                "repeat-without-event-time",
                "but was: 2",
                () -> assertThat(rows).hasSize(1));
    }

    /** The shard of {@link #LOST_PARTITION} and all shards of {@code lostKinds} lose their ends. */
    private void resendAfterLoss(JobSpec job, int resendPartition, TopicKind... lostKinds) {
        fixture.submitJob(job);
        fixture.startTraffic();
        base.runForSeconds(2);
        fixture.stopSending("job");
        List<String> directories = new ArrayList<>(List.of("shards/" + findShardId(LOST_PARTITION)));
        for (TopicKind kind : lostKinds) {
            directories.addAll(base.listShardDirectories(kind));
        }
        Runnable restore = base.saveDirectories(directories);
        fixture.startTraffic();
        base.runForSeconds(2);
        fixture.stopSending("job");

        long rowCount = countUniqueRows();
        byte[] value = CountingFixture.encodeEvent(new CountingFixture.Event(-1, 77, 0, fixture.getTimeMs()));
        fixture.appendValue(LOST_PARTITION, value);
        base.simulator.runFor(Duration.ofMillis(job.source().maxOutOfOrdernessMs() * 2 / 3));
        base.cluster.getCoordinators().forEach(SimulatedHost::killProcess);
        base.simulator.runUntil(() -> countUniqueRows() > rowCount, Duration.ofSeconds(5));
        base.cluster.getWorkers().forEach(SimulatedHost::restartProcess);
        restore.run();
        base.cluster.getCoordinators().forEach(SimulatedHost::restartProcess);
        base.runForSeconds(5);
        base.acceptDataLoss();
        base.awaitReplication();
        fixture.appendValue(resendPartition, value);
        fixture.stopSending("job");
    }

    private int findShardId(int partition) {
        return base.cluster.getTopic(RecoveryFixture.TOPIC).findShardId(partition);
    }

    private List<String> readUniqueRows(int card) {
        return fixture.readRows("job-unique").stream()
                .filter(row -> row.contains("\"card\":" + card))
                .toList();
    }

    private long countUniqueRows() {
        return IntStream.range(0, base.cluster.getTopic("job-unique").partitionCount())
                .mapToLong(partition -> base.findEndOffset("job-unique", partition))
                .sum();
    }
}
