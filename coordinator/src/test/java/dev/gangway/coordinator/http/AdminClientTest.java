package dev.gangway.coordinator.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gangway.protocol.admin.AdminClient;
import dev.gangway.protocol.admin.AdminError;
import dev.gangway.protocol.admin.AdminException;
import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.AdminService;
import dev.gangway.protocol.admin.CoordinatorStatus;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.SourceBuilder;
import dev.gangway.runtime.Address;
import dev.gangway.testsupport.TestPorts;
import java.io.IOException;
import java.lang.reflect.Method;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AdminClientTest {
    private static final AdminRequest.ChangeJob CHANGE_JOB = new AdminRequest.ChangeJob("request", "job");

    private final FakeCoordinator leader = new FakeCoordinator("coordinator-0", true, null);
    private final FakeCoordinator follower = new FakeCoordinator("coordinator-1", false, null);
    private final AdminClient client = new AdminClient(
            List.of(new Address("127.0.0.1", TestPorts.allocatePort()), follower.address, leader.address));

    @AfterEach
    void stopServers() {
        leader.close();
        follower.close();
    }

    @Test
    void everyCommandReachesTheMethodOfTheSameName() throws ReflectiveOperationException {
        JobSpec spec = new JobSpec(
                        "job",
                        2,
                        1,
                        8,
                        new SourceBuilder("input", JobSpec.Format.JSON)
                                .setEventTimeField("time")
                                .setMaxOutOfOrdernessMs(50)
                                .setMaxClockSkewMs(1)
                                .setProducerTimeoutMs(2)
                                .setFailoverTimeoutMs(3)
                                .buildSource(),
                        null,
                        List.of(new JobSpec.Window(
                                1, "card", List.of(10L), List.of("count"), 1, JobSpec.Emit.ON_EVENT, "output")),
                        "exceptions")
                .replaceVersion8Start(null);
        List<Object> arguments = List.of(
                "a name/with+?%#é",
                new AdminRequest.SubmitJob("request", spec),
                new AdminRequest.UpdateJob("request", spec, List.of(), true),
                CHANGE_JOB,
                new AdminRequest.CreateTopic("request", "topic", 4, null, 5L, FakeCoordinator.SCHEMA),
                new AdminRequest.AlterTopic("request", "topic", null, null, null),
                new AdminRequest.DeleteTopic("request", "topic"),
                new AdminRequest.AcceptDataLoss("request"),
                new AdminRequest.FinalizeUpgrade("request"),
                new AdminRequest.ChangeNode("request", "worker-0"));
        for (Method method : AdminService.class.getMethods()) {
            if (method.getName().endsWith("Version")) {
                continue;
            }
            for (Object argument : arguments) {
                if (method.getParameterCount() == 1 && method.getParameterTypes()[0].isInstance(argument)) {
                    AdminClient.class
                            .getMethod(method.getName(), method.getParameterTypes())
                            .invoke(client, argument);
                    assertThat(leader.calls).containsExactly(new FakeCoordinator.Call(method.getName(), argument));
                }
            }
            assertThat(leader.calls).as(method.getName()).hasSize(method.getParameterCount());
            leader.calls.clear();
        }
    }

    @Test
    void statusRecordsArriveUnchanged() {
        assertThat(client.getClusterStatus()).isEqualTo(StatusFixtures.createCluster());
        assertThat(client.getJobStatus("job")).isEqualTo(StatusFixtures.createJob("job", 0, 0));
        assertThat(client.listJobs()).hasSize(2);
        assertThat(client.listTopics()).containsExactly(FakeCoordinator.TOPIC);
    }

    @Test
    void refusalIsNotRetried() {
        leader.interceptor = call ->
                CompletableFuture.failedFuture(new AdminException(AdminError.Kind.REFUSED_FOR_SLOTS, "needs 400"));

        assertThatThrownBy(() -> client.resumeJob(CHANGE_JOB))
                .isInstanceOfSatisfying(
                        AdminException.class,
                        refusal -> assertThat(refusal.getError())
                                .isEqualTo(new AdminError(AdminError.Kind.REFUSED_FOR_SLOTS, "needs 400", null)));
        assertThat(leader.calls).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void commandIsRepeatedWithItsRequestIdOnTheNextLeader(boolean oldLeaderAnswers) {
        leader.interceptor = call -> {
            leader.leading = false;
            follower.leading = true;
            return oldLeaderAnswers
                    ? CompletableFuture.failedFuture(new AdminException(AdminError.Kind.NOT_LEADER, "deposed"))
                    : new CompletableFuture<>();
        };

        client.cancelJob(CHANGE_JOB);

        assertThat(follower.calls)
                .containsExactly(new FakeCoordinator.Call("cancelJob", CHANGE_JOB))
                .isEqualTo(leader.calls);
        assertThat(follower.conditions)
                .containsExactly(leader.address.port() + ".jobs/" + CHANGE_JOB.name())
                .isEqualTo(leader.conditions);
    }

    @Test
    void commandThatMayHaveBeenAppliedSaysSo() {
        leader.interceptor = call -> {
            leader.leading = false;
            return CompletableFuture.failedFuture(new AdminException(AdminError.Kind.NOT_LEADER, "deposed"));
        };
        AdminClient shortTimeoutClient = new AdminClient(List.of(leader.address), Duration.ofSeconds(2), null);

        assertThatThrownBy(() -> shortTimeoutClient.cancelJob(CHANGE_JOB)).hasMessageContaining("outcome is unknown");
        assertThatThrownBy(() -> shortTimeoutClient.cancelJob(CHANGE_JOB))
                .hasMessageStartingWith("no active coordinator");
    }

    @Test
    void coordinatorThatNeverAnswersIsSkipped() throws IOException {
        try (ServerSocket paused = new ServerSocket(TestPorts.allocatePort(), 8, InetAddress.getLoopbackAddress())) {
            assertThat(new AdminClient(List.of(new Address("127.0.0.1", paused.getLocalPort()), leader.address))
                            .listTopics())
                    .hasSize(1);
        }
    }

    @Test
    void withoutALeaderTheErrorNamesWhatEachCoordinatorWaitsFor() {
        follower.recoveryStatus = "waiting for coordinator-2";
        AdminClient followerClient = new AdminClient(List.of(follower.address), Duration.ofMillis(500), null);
        assertThat(followerClient.getCoordinatorStatuses())
                .containsExactly(
                        new CoordinatorStatus("coordinator-1", false, null, null, "waiting for coordinator-2"));

        assertThatThrownBy(followerClient::listJobs)
                .hasMessageContaining("coordinator-1 is recovering: waiting for coordinator-2");

        followerClient.forceRecovery();
        assertThat(follower.calls).containsExactly(new FakeCoordinator.Call("approveDataLoss", "DATA_LOSS"));
    }
}
