package dev.gangway.coordinator;

import static dev.gangway.coordinator.fixtures.SimulatedCluster.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.coordinator.fixtures.JobSpecs;
import dev.gangway.coordinator.fixtures.SimulatedCluster;
import dev.gangway.coordinator.topic.TopicLimit;
import dev.gangway.protocol.admin.AdminError.Kind;
import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.AdminService;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.job.Corrections;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.OutputRetention;
import dev.gangway.protocol.job.Watermarks;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class CorrectionTopicsTest {
    private static final JobSpec JOB = JobSpecs.createSpec("job", 1);
    private static final String TOPIC = "job-corrections";

    private final SimulatedCluster cluster = new SimulatedCluster(1, 2, 4, 3);

    @Test
    void jobWritesItsTopicAndKeepsItFromDeletionAndFromOtherJobs() {
        assertThat(cluster.submitJob(JOB).corrections().outputTopic()).isEqualTo(TOPIC);

        TopicInfo topic = getTopic(TOPIC);
        assertThat(topic.kind()).isEqualTo(TopicKind.OUTPUT);
        assertThat(topic.shardIds()).isEqualTo(getTopic("job-cards").shardIds());
        assertThat(topic.rowTopics()).containsExactly("job-cards", "job-merchants");
        assertThat(cluster.checker.getLastDeployment("job").correctionsTopicId())
                .isEqualTo(topic.id());
        assertRefused(() -> deleteTopic(TOPIC), Kind.CONFLICT, "in use by job job");
        assertRefused(
                () -> cluster.submitJob(JobSpecs.createWindowSpec("reader", 1, TOPIC, "counts")),
                Kind.INVALID,
                "has corrections");
    }

    @Test
    void defaultNameThatIsInUseGetsANumberAndAnExplicitOneIsRefused() {
        cluster.callAdmin(
                admin -> admin.createTopic(new AdminRequest.CreateTopic("create", TOPIC, 1, null, null, null)));
        assertRefused(
                () -> cluster.submitJob(JOB.replaceCorrections(new Corrections(TOPIC, true, 1_000))),
                Kind.CONFLICT,
                "output topic " + TOPIC);

        JobSpec job = JobSpecs.createSpec("job", 1, List.of(JobSpecs.createWindow(1, TOPIC + "-2")));
        assertThat(cluster.submitJob(job).corrections().outputTopic()).isEqualTo(TOPIC + "-3");
        assertThat(cluster.updateJob(job).corrections().outputTopic()).isEqualTo(TOPIC + "-3");
        assertRefused(
                () -> cluster.updateJob(job.replaceCorrections(new Corrections("other", true, 1_000))),
                Kind.INVALID,
                "corrections.output cannot be updated");
    }

    @Test
    void nextSubmissionDeletesTheTopicOnlyAfterAllOfItsRows() {
        cluster.submitJob(JOB);
        int firstId = getTopic(TOPIC).id();
        cluster.changeJob("job", AdminService::cancelJob);
        List.of("job-unique", "job-exceptions", "job-cards").forEach(this::deleteTopic);

        JobSpec cards = JobSpecs.createSpec("job", 1, JOB.windows().subList(0, 1));
        assertThat(cluster.submitJob(cards).corrections().outputTopic()).isEqualTo(TOPIC + "-2");
        assertThat(getTopic(TOPIC).id()).isEqualTo(firstId);
        cluster.changeJob("job", AdminService::cancelJob);
        List.of("job-unique", "job-exceptions", "job-cards", "job-merchants").forEach(this::deleteTopic);
        assertThat(getTopic(TOPIC).id()).isEqualTo(firstId);

        assertThat(cluster.submitJob(JOB).corrections().outputTopic()).isEqualTo(TOPIC);
        assertThat(getTopic(TOPIC).id()).isGreaterThan(firstId);
        assertRefused(() -> deleteTopic(TOPIC + "-2"), Kind.NOT_FOUND, TOPIC + "-2");
    }

    @Test
    void firstWindowCreatesTheTopicAndARemovedOneStillLimitsItsReaders() {
        JobSpec withoutWindows = JobSpecs.createSpec("job", 1, List.of());
        assertThat(cluster.submitJob(withoutWindows).corrections()).isNull();

        cluster.updateJob(JobSpecs.createSpec("job", 1, JOB.windows().subList(0, 1)));
        int topicId = getTopic(TOPIC).id();
        cluster.updateJob(withoutWindows);
        cluster.updateJob(JobSpecs.createSpec("job", 1, JOB.windows().subList(1, 2)));

        assertThat(getTopic(TOPIC).id()).isEqualTo(topicId);
        assertThat(getTopic(TOPIC).rowTopics()).containsExactly("job-cards", "job-merchants");
    }

    @Test
    void topicHasTheLongestRetentionOfItsRows() {
        cluster.submitJob(setRetentions(5_000, 7_000));
        assertThat(getTopic(TOPIC).retentionMs()).isEqualTo(7_000);
        cluster.updateJob(setRetentions(9_000, 7_000));
        assertThat(getTopic(TOPIC).retentionMs()).isEqualTo(9_000);
    }

    @Test
    void noCommandLetsCorrectionsExpireBeforeTheirRows() {
        cluster.submitJob(setRetentions(5_000, 7_000));
        List<String> topics = List.of("job-cards", "job-merchants", TOPIC);
        Random random = new Random(1);
        for (int step = 0; step < 60; step++) {
            long retentionMs = 1_000L * (1 + random.nextInt(20));
            String topic = topics.get(random.nextInt(topics.size()));
            if (random.nextInt(4) == 0) {
                cluster.updateJob(setRetentions(retentionMs, 7_000));
            } else if (topic.equals(TOPIC) && retentionMs < findRowRetentionMs()) {
                assertRefused(() -> alterRetention(topic, retentionMs), Kind.INVALID, "lower the retention of");
            } else {
                alterRetention(topic, retentionMs);
                assertThat(getTopic(topic).retentionMs()).isEqualTo(retentionMs);
            }
            assertThat(getTopic(TOPIC).retentionMs()).isGreaterThanOrEqualTo(findRowRetentionMs());
        }
    }

    @Test
    void lowerRetentionOfTheRowsAppliesToCorrectionsUnlessTheyHaveTheirOwn() {
        cluster.submitJob(setRetentions(5_000, 7_000));
        alterRetention("job-merchants", 6_000);
        assertThat(getTopic(TOPIC).retentionMs()).isEqualTo(6_000);
        alterRetention(TOPIC, 20_000);
        alterRetention("job-merchants", 1_000);
        assertThat(getTopic(TOPIC).retentionMs()).isEqualTo(20_000);
    }

    @Test
    void topicTakesNoSizeLimitWhileItHasRows() {
        cluster.submitJob(JOB);
        assertRefused(() -> alterSizeLimit(1 << 20), Kind.INVALID, "takes no retention_bytes");
        alterSizeLimit(TopicInfo.UNLIMITED);

        cluster.changeJob("job", AdminService::cancelJob);
        List.of("job-cards", "job-merchants").forEach(this::deleteTopic);
        alterSizeLimit(1 << 20);

        assertThat(getTopic(TOPIC).retentionBytes()).isEqualTo(1 << 20);
    }

    private void alterSizeLimit(long retentionBytes) {
        var request = new AdminRequest.AlterTopic(cluster.createRequestId(), TOPIC, null, retentionBytes, null);
        cluster.callAdmin(admin -> admin.alterTopic(request));
    }

    private long findRowRetentionMs() {
        return Math.max(
                getTopic("job-cards").retentionMs(), getTopic("job-merchants").retentionMs());
    }

    private void alterRetention(String topic, long retentionMs) {
        var request = new AdminRequest.AlterTopic(cluster.createRequestId(), topic, retentionMs, null, null);
        cluster.callAdmin(admin -> admin.alterTopic(request));
    }

    @Test
    void updateOfMaxLatenessAppliesFromItsSwitch() {
        long watermark = cluster.submitJob(JOB).committedWatermark();
        cluster.updateJob(JOB.replaceCorrections(new Corrections(TOPIC, false, 1_000)));
        cluster.runForMs(1_000);

        JobSpec deployed = cluster.checker.getLastDeployment("job").spec();
        assertThat(deployed.buildMaxLateness().currentMs()).isEqualTo(1_000);
        assertThat(deployed.buildMaxLateness().formerValues()).singleElement().satisfies(former -> {
            assertThat(former.durationMs()).isEqualTo(JobSpecs.RETENTION_MS);
            assertThat(former.untilMs()).isBetween(watermark, Watermarks.MAX - 1);
        });
    }

    @Test
    void topicLimitDoesNotCountTheTopic() {
        // The input, four outputs and three changelogs.
        SimulatedCluster limited = new SimulatedCluster(1, 2, 4, 3, new TopicLimit(8));
        assertThat(limited.submitJob(JOB).corrections().outputTopic()).isEqualTo(TOPIC);
    }

    private static JobSpec setRetentions(long cardsMs, long merchantsMs) {
        return new JobSpec(
                "job",
                1,
                1,
                JOB.maxParallelism(),
                JOB.source(),
                JOB.deduplicate(),
                JOB.windows(),
                JOB.exceptionsTopic(),
                List.of(
                        new OutputRetention("job-cards", cardsMs, null),
                        new OutputRetention("job-merchants", merchantsMs, null)),
                1,
                JOB.corrections());
    }

    private void deleteTopic(String name) {
        cluster.callAdmin(admin -> admin.deleteTopic(new AdminRequest.DeleteTopic(cluster.createRequestId(), name)));
    }

    private TopicInfo getTopic(String name) {
        cluster.runForMs(100);
        return cluster.logNodes.get("log-0").getAssignment().topology().topics().stream()
                .filter(topic -> topic.name().equals(name))
                .findFirst()
                .orElseThrow();
    }
}
