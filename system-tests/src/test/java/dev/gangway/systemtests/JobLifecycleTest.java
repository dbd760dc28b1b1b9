package dev.gangway.systemtests;

import static dev.gangway.systemtests.support.TestJob.CARD_COUNTS;
import static dev.gangway.systemtests.support.TestJob.EXCEPTIONS;
import static dev.gangway.systemtests.support.TestJob.INPUT;
import static dev.gangway.systemtests.support.TestJob.MERCHANT_COUNTS;
import static dev.gangway.systemtests.support.TestJob.UNIQUE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.gangway.systemtests.support.CountRow;
import dev.gangway.systemtests.support.Event;
import dev.gangway.systemtests.support.EventProducer;
import dev.gangway.systemtests.support.TestCluster;
import dev.gangway.systemtests.support.TestJob;
import dev.gangway.systemtests.support.Waiting;
import dev.gangway.verifier.recount.RecountResult;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Where a job starts, and how it is suspended, resumed and updated. */
class JobLifecycleTest {
    @RegisterExtension
    static final TestCluster cluster =
            new TestCluster("--workers=2 --slots=10 --log-nodes=1 --coordinators=1 --epoch-interval-ms=50");

    @Test
    void jobSubmittedAfterRetentionEmitsTheRowsOfOneThatRanAllAlong() throws Exception {
        TestJob early = cluster.createJob("early", 2)
                .setField("/deduplicate/retention", "1s")
                .submitJob();
        try (EventProducer producer = early.createProducer()) {
            producer.sendNewEvents(500);
        }
        early.waitForCommit(System.currentTimeMillis() + 2000);
        TestJob late = cluster.defineJob("late")
                .setField("/source/topic", early.getTopic(INPUT))
                .setField("/deduplicate/retention", "1s")
                .submitJob();
        late.waitForCommit();

        early.verifyCommittedOutput();
        for (String topic : List.of(CARD_COUNTS, MERCHANT_COUNTS)) {
            assertThat(late.readCountRows(topic)).containsExactlyInAnyOrderElementsOf(early.readCountRows(topic));
        }
        assertThat(late.readTopic(UNIQUE)).hasSameSizeAs(early.readTopic(UNIQUE));
        assertThat(late.readJsonRows(EXCEPTIONS)).containsExactlyInAnyOrderElementsOf(early.readJsonRows(EXCEPTIONS));
    }

    @Test
    void backfillAcceptsAnyOrderSkipsEmptyWindowsAndFinishes() throws Exception {
        TestJob job = cluster.createJob("backfill", 2).setField("/source/mode", "backfill");
        long firstMs = Instant.parse("2020-01-01T00:00:00Z").toEpochMilli();
        long lastMs = firstMs + Duration.ofDays(365).toMillis();
        job.sendEvents(
                new Event(0, 7, lastMs),
                new Event(1_000_000, 7, firstMs + 20_000),
                new Event(2_000_000, 7, firstMs),
                new Event(2_000_000, 7, firstMs));
        job.submitJob().waitForState("FINISHED", 0);

        assertThat(job.readCountRows(CARD_COUNTS))
                .containsExactly(
                        new CountRow(7, firstMs + 1, 1, 1),
                        new CountRow(7, firstMs + 20_001, 1, 2),
                        new CountRow(7, lastMs + 1, 1, 1));
        job.verifyCommittedOutput();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void startFromSkipsEarlierRecords(boolean startsFromLatest) throws Exception {
        TestJob job = cluster.createJob("start-" + startsFromLatest, 2);
        job.sendEvents(new Event(0, 1, System.currentTimeMillis()), new Event(1, 1, System.currentTimeMillis()));
        long startMs = System.currentTimeMillis() + 100;
        Waiting.sleepUntil(startMs + 100);
        job.sendEvents(new Event(2, 2, System.currentTimeMillis()));
        job.setField("/source/start_from", startsFromLatest ? "latest" : Instant.ofEpochMilli(startMs))
                .submitJob();
        job.sendEvents(new Event(3, 3, System.currentTimeMillis()));
        job.waitForCommit();

        assertThat(job.readCountRows(CARD_COUNTS))
                .map(CountRow::key)
                .containsExactlyInAnyOrderElementsOf(startsFromLatest ? List.of(3L) : List.of(2L, 3L));
    }

    @Test
    void suspensionAndRescalingKeepStateAndOffsets() throws Exception {
        TestJob job = cluster.createJob("rescaled", 4).submitJob();
        try (EventProducer producer = job.createProducer().startTraffic(400)) {
            job.waitForCommit();
            job.suspendJob();
            job.waitForState("SUSPENDED", 0);
            assertThat(cluster.queryJson("cluster status").path("free_slots").asInt())
                    .isEqualTo(20);
            job.resumeJob();
            for (int parallelism : new int[] {5, 1}) {
                cluster.runSuccessfully(
                        "job update", job.setField("/parallelism", parallelism).writeFile());
                job.waitForState("RUNNING", 4 * parallelism);
                producer.sendEvent(new Event(parallelism, 7, System.currentTimeMillis()));
            }
        }
        RecountResult result = job.verifyOutput();
        assertThat(result.canonicalCount()).isEqualTo(result.recordCounts().get(job.getTopic(INPUT)) - 2);
    }

    @Test
    void addedWindowEmitsOnlyCompleteCountsAndRemovedWindowStops() throws Exception {
        TestJob job = cluster.createJob("windows", 2)
                .setField("/windows/0/sizes", "[1s, 2s]")
                .submitJob();
        ObjectNode addedWindow = job.getWindows().get(0).deepCopy();
        long removalMs;
        try (EventProducer producer = job.createProducer().startTraffic(400)) {
            job.waitForCommit();
            job.getWindows().add(addedWindow.put("output", job.getTopic("added")));
            cluster.runSuccessfully("job update", job.writeFile());
            Waiting.waitUntil(() -> job.readTopic("added"), rows -> !rows.isEmpty());
            job.getWindows().remove(1);
            cluster.runSuccessfully("job update", job.writeFile());
            job.waitForState("RUNNING", 8);
            removalMs = System.currentTimeMillis();
            job.waitForCommit(removalMs + 500);
            producer.sendNewEvents(10);
        }
        job.waitForCommit();

        List<CountRow> addedRows = job.readCountRows("added");
        long firstWindowEnd =
                addedRows.stream().mapToLong(CountRow::windowEnd).min().orElseThrow();
        assertThat(new HashSet<>(addedRows))
                .hasSameSizeAs(addedRows)
                .isEqualTo(job.readCountRows(CARD_COUNTS).stream()
                        .filter(row -> row.windowEnd() >= firstWindowEnd)
                        .collect(Collectors.toSet()));
        assertThat(job.readCountRows(MERCHANT_COUNTS)).isNotEmpty().allMatch(row -> row.windowEnd() <= removalMs);
        job.getWindows().remove(1);
        job.verifyCommittedOutput();
    }

    /** Each update replays the events that were held, and half of them lack the key of the stage that it changes. */
    @Test
    void stageWhoseKeyIsOftenMissingChangesNoOtherRow() throws Exception {
        TestJob job = cluster.createJob("optional", 2)
                .setField("/source/format", "json")
                .setField("/source/max_out_of_orderness", "1s")
                .submitJob();
        ObjectNode addedWindow = job.getWindows().get(0).deepCopy();
        addedWindow.put("key", "terminal_id").put("output", job.getTopic("added"));
        AtomicLong eventCount = new AtomicLong();
        try (EventProducer producer = job.createProducer()) {
            producer.repeatTask(2, () -> {
                long id = eventCount.getAndIncrement();
                String json = new Event(id, 7, System.currentTimeMillis()).formatJson();
                producer.sendValue(
                        0, (id % 2 == 0 ? json : json.replace("}", ", \"terminal_id\": 3}")).getBytes(UTF_8));
            });
            job.waitForCommit();
            job.getWindows().add(addedWindow);
            cluster.runSuccessfully("job update", job.writeFile());
            job.waitForCommit();
            job.getWindows().remove(2);
            cluster.runSuccessfully("job update", job.writeFile());
            job.waitForCommit();
        }
        job.waitForCommit();

        assertThat(job.readJsonRows(UNIQUE)).hasSize(eventCount.intValue()).doesNotHaveDuplicates();
        assertThat(job.readJsonRows(EXCEPTIONS).stream()
                        .filter(row -> !row.path("reason").asText().equals("late")))
                .isNotEmpty()
                .doesNotHaveDuplicates()
                .allMatch(row -> row.path("detail").asText().equals("field terminal_id: missing"))
                .allMatch(row -> row.path("offset").asLong() % 2 == 0);
    }

    @Test
    void continuedAndUpdatedBackfillFeedsAnotherJob() throws Exception {
        TestJob writer = cluster.createJob("writer", 2).setField("/source/mode", "backfill");
        Event historical = new Event(-1, 1, System.currentTimeMillis() - 30_000);
        writer.sendEvents(historical);
        writer.submitJob().waitForState("FINISHED", 0);
        cluster.runSuccessfully(
                "job update", writer.setField("/source/mode", "live").writeFile());
        TestJob reader = cluster.defineJob("reader")
                .setField("/source/topic", writer.getTopic(TestJob.UNIQUE))
                .submitJob();
        cluster.runSuccessfully(
                "job update",
                writer.setField("/deduplicate/retention", "10m")
                        .setField("/source/max_out_of_orderness", "200ms")
                        .writeFile());
        long timeMs = Event.getUpcomingTimeMs();
        writer.sendEvents(historical, new Event(-2, 1, timeMs));
        reader.waitForCommit(timeMs);

        assertThat(writer.readTopic(TestJob.UNIQUE)).hasSize(2);
        assertThat(reader.readCountRows(TestJob.CARD_COUNTS))
                .hasSize(2)
                .isEqualTo(writer.readCountRows(TestJob.CARD_COUNTS));
    }

    @Test
    void refusedUpdateLeavesTheJobRunning() throws Exception {
        TestJob job = cluster.createJob("refused", 2).submitJob();
        cluster.runCommand("job update", job.setField("/parallelism", 6).writeFile())
                .requireExitCode(3);
        job.setField("/parallelism", 2).setField("/windows/0/slide", "10ms");
        assertThat(cluster.runCommand("job update", job.writeFile())
                        .requireExitCode(2)
                        .stderr())
                .contains("windows[0].slide");
        job.setField("/deduplicate/key", "amount_cents");
        assertThat(cluster.runCommand("job update", job.writeFile())
                        .requireExitCode(2)
                        .stderr())
                .contains("deduplicate.key");

        JsonNode status = job.waitForCommit();
        assertThat(status.path("attempt").asInt()).isEqualTo(1);
        assertThat(status.path("running_tasks").asInt()).isEqualTo(8);
    }

    @Test
    void updatePrintsItsChangesAndThePreviousFileUndoesIt() throws Exception {
        TestJob job = cluster.createJob("undone", 2).submitJob();
        try (EventProducer producer = job.createProducer().startTraffic(400)) {
            job.waitForCommit();
            job.setField("/windows/0/output", job.getTopic("mistyped"));
            assertThat(cluster.runSuccessfully("job update --dry-run", job.writeFile()))
                    .contains("remove the window stage " + job.getTopic(CARD_COUNTS), "nothing was changed");
            assertThat(cluster.runSuccessfully("topic list")).doesNotContain("mistyped");
            assertThat(cluster.queryJson("job update", job.writeFile()).path("changes"))
                    .hasSize(2);
            job.waitForCommit();
            job.setField("/windows/0/output", job.getTopic(CARD_COUNTS));
            assertThat(cluster.runSuccessfully("job update", job.writeFile())).contains("continues in its old topic");
            Waiting.waitUntil(
                    () -> cluster.runSuccessfully("job status", job.getName()), status -> !status.contains("Coverage"));
            producer.sendNewEvents(10);
        }
        job.verifyOutput();
    }
}
