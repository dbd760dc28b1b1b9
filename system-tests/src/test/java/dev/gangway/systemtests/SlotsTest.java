package dev.gangway.systemtests;

import static dev.gangway.systemtests.support.TestJob.UNIQUE;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.gangway.systemtests.support.Command;
import dev.gangway.systemtests.support.Event;
import dev.gangway.systemtests.support.EventProducer;
import dev.gangway.systemtests.support.TestCluster;
import dev.gangway.systemtests.support.TestJob;
import dev.gangway.systemtests.support.Waiting;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Admission and rescheduling on 600 slots. */
class SlotsTest {
    private static final int RACE_COUNT = Integer.getInteger("gangway.raceCount", 10);

    @RegisterExtension
    static final TestCluster cluster =
            new TestCluster("--workers=4 --slots=150 --log-nodes=1 --coordinators=1 --epoch-interval-ms=100");

    /** A worker that was lost repeatedly is excluded for a while. */
    @BeforeEach
    void waitForAllSlots() {
        Waiting.waitUntil(
                () -> cluster.queryJson("cluster status"),
                status -> status.path("free_slots").asInt() == 600);
    }

    @Test
    void exactlyOneOfTwoConcurrent400SlotJobsRuns() throws Exception {
        cluster.getClients().createTopic("shared-input", 2);
        for (int race = 0; race < RACE_COUNT; race++) {
            List<TestJob> jobs = new ArrayList<>();
            for (String suffix : List.of("-a", "-b")) {
                jobs.add(cluster.defineJob("race-" + race + suffix)
                        .setField("/source/topic", "shared-input")
                        .setField("/parallelism", 100)
                        .setField("/max_parallelism", 100));
            }
            List<Command.Result> results;
            try (Command first = cluster.startCommand(
                            "job submit --json", jobs.get(0).writeFile());
                    Command second = cluster.startCommand(
                            "job submit --json", jobs.get(1).writeFile())) {
                results = List.of(first.waitForResult(), second.waitForResult());
            }
            int winner = results.get(0).exitCode() == 0 ? 0 : 1;
            assertThat(results.get(winner).parseJson().path("running_tasks").asInt())
                    .isEqualTo(400);
            assertThat(results.get(1 - winner).requireExitCode(3).stderr()).contains("400", "200");
            assertThat(findDeployingWorkers(jobs.get(winner))).isNotEmpty();
            assertThat(findDeployingWorkers(jobs.get(1 - winner))).isEmpty();
            try (Admin admin = cluster.getClients().createAdmin()) {
                assertThat(admin.listTopics().names().get())
                        .contains(jobs.get(winner).getTopic(UNIQUE))
                        .noneMatch(
                                topic -> topic.startsWith(jobs.get(1 - winner).getName()));
            }
            cluster.runSuccessfully("job cancel", jobs.get(winner).getName());
            cluster.forgetJobs();
        }
        assertThat(cluster.queryJson("job list").findParents("attempt"))
                .map(job -> job.path("state").asText())
                .containsOnly("CANCELED");
    }

    @Test
    void fullClusterShrinksTheJobAndGrowsItBack() throws Exception {
        TestJob job =
                cluster.createJob("shrinking", 8).setField("/parallelism", 150).submitJob();
        try (EventProducer producer = job.createProducer()) {
            producer.startTraffic(1000);
            job.waitForCommit();
            cluster.killNode("worker-0");
            assertThat(job.waitForState("RUNNING", 448).path("reason").asText()).isNotEmpty();
            cluster.startNode("worker-0");
            job.waitForState("RUNNING", 600);
        }
        job.verifyOutput();
    }

    @Test
    void twoWaitingJobsHoldNoSlotAndResumeInSubmissionOrder() throws Exception {
        List<TestJob> jobs = new ArrayList<>();
        for (String name : List.of("first", "second")) {
            TestJob job = cluster.createJob(name, 2)
                    .setField("/parallelism", 75)
                    .setField("/min_parallelism", 50)
                    .submitJob();
            job.sendEvents(new Event(1, 7, System.currentTimeMillis()));
            jobs.add(job);
        }
        List.of("worker-1", "worker-2", "worker-3").forEach(cluster::killNode);
        jobs.forEach(job -> job.waitForState("WAITING_FOR_SLOTS", 0));
        assertThat(cluster.queryJson("cluster status").findValuesAsText("used_slot_count"))
                .containsOnly("0");

        cluster.startNode("worker-1");
        jobs.get(0).waitForState("RUNNING", 300);
        jobs.get(1).waitForState("WAITING_FOR_SLOTS", 0);
        cluster.startCluster("");
        for (TestJob job : jobs) {
            job.waitForState("RUNNING", 300);
            job.sendEvents(new Event(1, 7, System.currentTimeMillis()), new Event(2, 7, System.currentTimeMillis()));
            assertThat(job.verifyOutput().canonicalCount()).isEqualTo(2);
        }
    }

    @Test
    void workerDeathDuringDeploymentLeavesNoPartialGroup() throws Exception {
        TestJob job = cluster.createJob("deploying", 2).setField("/parallelism", 100);
        job.sendEvents(new Event(1, 7, System.currentTimeMillis()));
        try (Command submission = cluster.startCommand("job submit --json", job.writeFile())) {
            String workerId = Awaitility.await()
                    .pollInterval(Duration.ofMillis(1))
                    .atMost(Waiting.TIMEOUT)
                    .until(() -> findDeployingWorkers(job), workerIds -> !workerIds.isEmpty())
                    .get(0);
            cluster.killNode(workerId);
            assertThat(submission
                            .waitForResult()
                            .parseJson()
                            .path("running_tasks")
                            .asInt())
                    .isEqualTo(400);
            JsonNode status = job.waitForCommit();
            assertThat(status.path("running_tasks").asInt()).isEqualTo(400);
            assertThat(status.path("workers").toString()).doesNotContain(workerId);
        }
        job.verifyOutput();
    }

    /** The workers that have ever received a deployment of {@code job}. */
    private static List<String> findDeployingWorkers(TestJob job) throws IOException {
        return cluster.readLogs().entrySet().stream()
                .filter(log -> log.getValue().contains("Preparing job=" + job.getName() + " "))
                .map(Map.Entry::getKey)
                .toList();
    }
}
