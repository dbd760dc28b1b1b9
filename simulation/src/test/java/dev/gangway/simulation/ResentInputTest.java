package dev.gangway.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.simulatedruntime.SimulatedHost;
import dev.gangway.testsupport.KnownIssue;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** An application sends an event again after an accepted loss. The event's row was visible, but not yet committed. */
class ResentInputTest {
    private final CountingFixture fixture = new CountingFixture();
    private final RecoveryFixture base = fixture.base;

    @Test
    void eventIsExpired() {
        resendAfterLoss(TopicKind.INPUT);

        assertThat(fixture.readRows("job-unique"))
                .filteredOn(row -> row.contains("\"card\":77"))
                .hasSize(1);
        assertThat(fixture.readRows("job-exceptions"))
                .singleElement()
                .asString()
                .contains("expired", "accepted loss");
    }

    @Test
    void eventIsNotEmittedAgainIfItsRowIsLostToo() throws Exception {
        resendAfterLoss(TopicKind.INPUT, TopicKind.OUTPUT, TopicKind.CHANGELOG);

        List<String> rows = fixture.readRows("job-unique");
        KnownIssue.expectFailure(
                "repeat-of-uncommitted-row",
                "card",
                () -> assertThat(rows).noneMatch(row -> row.contains("\"card\":77")));
    }

    private void resendAfterLoss(TopicKind... lostKinds) {
        fixture.submitJob(CountingFixture.createJob("job", null, JobSpec.Mode.LIVE, JobSpec.Source.EARLIEST));
        fixture.startTraffic();
        base.runForSeconds(2);
        fixture.stopSending("job");
        List<Runnable> restores = Stream.of(lostKinds).map(base::saveShards).toList();
        fixture.startTraffic();
        base.runForSeconds(2);
        fixture.stopSending("job");

        long rowCount = countUniqueRows();
        CountingFixture.Event event = fixture.sendEvent(77, fixture.getTimeMs());
        base.simulator.runFor(Duration.ofMillis(200));
        base.cluster.getCoordinators().forEach(SimulatedHost::killProcess);
        base.simulator.runUntil(() -> countUniqueRows() > rowCount, Duration.ofSeconds(5));
        base.cluster.getWorkers().forEach(SimulatedHost::restartProcess);
        restores.forEach(Runnable::run);
        base.cluster.getCoordinators().forEach(SimulatedHost::restartProcess);
        base.runForSeconds(5);
        base.acceptDataLoss();
        base.awaitReplication();
        fixture.sendCopy(event);
        fixture.stopSending("job");
    }

    private long countUniqueRows() {
        return IntStream.range(0, base.cluster.getTopic("job-unique").partitionCount())
                .mapToLong(partition -> base.findEndOffset("job-unique", partition))
                .sum();
    }
}
