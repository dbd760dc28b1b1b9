package dev.gangway.worker.task;

import static dev.gangway.worker.task.MemberFixture.encodeResponse;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.operators.plan.JobPlan;
import dev.gangway.operators.source.SourceOperator;
import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.protocol.cluster.SourceCheckpoint;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.log.LogRequest;
import dev.gangway.protocol.log.LogResponse;
import dev.gangway.protocol.log.OutputPosition;
import dev.gangway.runtime.Connection;
import dev.gangway.simulatedruntime.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A member restarts from a commit, and the log has rows of the previous attempt beyond it. */
final class MemberRestartTest {
    private static final OutputPosition LOG_POSITION = OutputPosition.atTime(Simulator.START_TIME_MS + 100);

    private final MemberFixture fixture = new MemberFixture();
    private final List<LogRequest> requests = new ArrayList<>();
    private final List<LogRequest.Range> ranges = new ArrayList<>();

    @Test
    void memberReadsBeforeItsStartAndThenSendsOnlyWhatTheLogLacks() {
        fixture.startLog(this::answerRequest);
        GroupMember member = fixture.prepareMember(MemberFixture.buildWindowDeployment(createCommit()), 0);
        fixture.simulator.runFor(Duration.ofSeconds(1));

        assertThat(requests)
                .hasAtLeastOneElementOfType(LogRequest.FetchChangelog.class)
                .hasAtLeastOneElementOfType(LogRequest.FetchInput.class)
                .doesNotHaveAnyElementsOfTypes(LogRequest.Append.class);
        assertThat(member.readMetrics(0).recordCount()).isZero();

        member.start();
        fixture.simulator.runUntil(() -> !ranges.isEmpty(), Duration.ofSeconds(1));

        assertThat(ranges).extracting(LogRequest.Range::start).first().isEqualTo(LOG_POSITION);
    }

    static Deployment.CommittedEpoch createCommit() {
        JobSpec job =
                MemberFixture.buildWindowDeployment(MemberFixture.NO_COMMIT).spec();
        SourceCheckpoint checkpoint = new SourceOperator(
                        job, JobPlan.compileJob(job).createSourceEdges((stage, keyGroup, record, offset, length) -> {}))
                .startReader(0, 0, 0)
                .takeCheckpoint(Simulator.START_TIME_MS);
        return new Deployment.CommittedEpoch(0, 1, Simulator.START_TIME_MS, List.of(checkpoint), List.of());
    }

    private void answerRequest(LogRequest request, Connection connection) {
        requests.add(request);
        if (request instanceof LogRequest.FetchInput fetch) {
            MemberFixture.sendInput(fetch, connection);
        } else if (request instanceof LogRequest.FetchChangelog) {
            connection.sendFrame(encodeResponse(new LogResponse.Changelog(request.requestId(), true)));
        } else if (request instanceof LogRequest.Append append
                && append.ranges().get(0).byteCount() == 0) {
            List<LogResponse.Refusal> refusals = List.of(new LogResponse.Refusal(0, LOG_POSITION));
            fixture.simulator.scheduleAction(
                    Duration.ofMillis(100),
                    () -> connection.sendFrame(
                            encodeResponse(new LogResponse.Appended(request.requestId(), refusals))));
        } else if (request instanceof LogRequest.Append append) {
            ranges.addAll(append.ranges());
        }
    }
}
