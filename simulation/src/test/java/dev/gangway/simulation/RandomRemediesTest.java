package dev.gangway.simulation;

import static dev.gangway.simulation.RecoveryFixture.JOB;
import static dev.gangway.simulation.RecoveryFixture.TOPIC;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.log.node.PartitionService;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.job.Corrections;
import dev.gangway.protocol.job.ExpressionParser;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.SourceBuilder;
import dev.gangway.protocol.job.WindowRules;
import dev.gangway.protocol.registry.SchemaPrefix;
import dev.gangway.protocol.registry.SchemaRegistry;
import dev.gangway.simulatedruntime.SimulatedDisk;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.io.Decoder;
import org.apache.avro.io.DecoderFactory;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.MemoryRecords;
import org.apache.kafka.common.record.SimpleRecord;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A fault lasts, and the operator applies only its documented remedy. The producer must then be accepted, the watermark must advance,
 * and a full disk must be freed. No record is late, and the rows of the healthy stage equal the recount.
 */
@Execution(ExecutionMode.CONCURRENT)
class RandomRemediesTest {
    private static final long LONG_MS = 1_200_000;
    private static final long SHORT_MS = 2_000;
    private static final long DISK_BYTES = 4 << 20;
    private static final int TIMEOUT_SECONDS = 90;
    private static final int BURST_SIZE = 50;
    private static final int CARD_COUNT = 3;
    private static final String SCHEMA = SchemaBuilder.record("Event")
            .fields()
            .requiredString("id")
            .requiredLong("card")
            .requiredLong("time")
            .endRecord()
            .toString();

    private enum Fault {
        IDS_FILL_DISK,
        LATENESS_FILLS_DISK,
        WINDOW_FILLS_DISK,
        ADDED_STAGES_FILL_DISK,
        ADDED_STAGE_EXCEEDS_MEMORY,
        REFUSED_SCHEMA,
        /** The input is deleted, so the stage starts empty in the job's own attempt. */
        REFUSED_SCHEMA_WITHOUT_READ_BACK
    }

    private record Event(int id, long timeMs) {
        int findCard() {
            return id % CARD_COUNT;
        }
    }

    /** Consecutive seeds have each fault without a lookup, and then with one. */
    static LongStream listSeeds() {
        long firstSeed = Long.getLong("gangway.remedyFirstSeed", 0);
        return LongStream.range(
                firstSeed, firstSeed + Long.getLong("gangway.remedySeedCount", 2L * Fault.values().length));
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void remedyWorksWhileItsFaultLasts(long seed) throws IOException {
        Scenario scenario = new Scenario(seed);
        JobSpec remedy = scenario.causeFault();
        scenario.applyRemedy(remedy);
        scenario.assertRecovery();
    }

    private static final class Scenario {
        private final Random random;
        private final Fault fault;
        private final boolean hasLookup;
        private final boolean suspends;
        private final long slideMs;
        private final RecoveryFixture base;
        private final CountingFixture fixture;
        private final SimulatedDisk disk;
        private final int schemaId;
        private final List<Event> events = new ArrayList<>();
        private int acceptedCount;
        private int batchSize = 1;
        private boolean hasRequestInFlight;
        private boolean isRefused;
        private long fullBytes;

        Scenario(long seed) {
            base = new RecoveryFixture(1, seed, 1, 32);
            random = new Random(base.simulator.getRandom().nextLong());
            fault = List.of(Fault.values()).get((int) (seed % Fault.values().length));
            hasLookup = seed / Fault.values().length % 2 == 1;
            suspends = random.nextInt(3) == 0;
            slideMs = List.of(1L, 100L, 1_000L, 2_000L).get(random.nextInt(4));
            fixture = new CountingFixture(base);
            disk = base.getLogNode(0).getDisk();
            schemaId = base.cluster.schemaRegistry.addSchema(SCHEMA);
        }

        /** Returns the job file of the remedy. */
        JobSpec causeFault() {
            JobSpec plain = createJob(SHORT_MS, SHORT_MS);
            switch (fault) {
                case IDS_FILL_DISK -> fillDisk(createJob(LONG_MS, random.nextBoolean() ? LONG_MS : SHORT_MS));
                case LATENESS_FILLS_DISK -> {
                    fillDisk(createJob(LONG_MS, LONG_MS, 2));
                    return createJob(SHORT_MS, SHORT_MS, 2);
                }
                case WINDOW_FILLS_DISK -> fillDisk(createJob(SHORT_MS, SHORT_MS, 3_600));
                case ADDED_STAGES_FILL_DISK -> {
                    writeHistory(plain);
                    disk.setTotalBytes(disk.getUsedBytes() * 5 / 2);
                    addStages(createJob(SHORT_MS, SHORT_MS, 3_600, 3_600, 3_600, 3_600, 3_600));
                    waitForJob("the fault", job -> job.timeliness().cause().contains("disk space"));
                    fullBytes = disk.getUsedBytes();
                }
                case ADDED_STAGE_EXCEEDS_MEMORY -> {
                    base.cluster.setMemoryLimit(2 << 20);
                    base.runForSeconds(3);
                    writeHistory(plain);
                    addStages(createJob(SHORT_MS, SHORT_MS, 240, 240, 240));
                    waitForJob("the fault", job -> job.toString().contains("exceeds the memory limit"));
                }
                case REFUSED_SCHEMA, REFUSED_SCHEMA_WITHOUT_READ_BACK -> {
                    if (fault == Fault.REFUSED_SCHEMA_WITHOUT_READ_BACK) {
                        shortenInputRetention();
                    }
                    startJob(plain);
                    base.runForSeconds(15);
                    base.cluster.schemaRegistry.refusedSubjects.add("ids-0-value");
                    addStages(createJob(SHORT_MS, SHORT_MS, 60, 60));
                    waitForJob("the fault", job -> job.toString().contains("status 409"));
                }
            }
            base.simulator.runFor(Duration.ofMillis(random.nextInt(10_000)));
            return plain;
        }

        private void startJob(JobSpec job) {
            fixture.submitJob(job);
            fixture.startSending(this::sendEvents);
            base.runForSeconds(2);
            if (hasLookup) {
                fixture.requestLookup();
            }
        }

        private void fillDisk(JobSpec job) {
            shortenInputRetention();
            startJob(job);
            disk.setTotalBytes(DISK_BYTES);
            // A refusal ends by itself until the state has displaced the input's retention.
            for (int refusedSeconds = 0; refusedSeconds < 15; refusedSeconds = isRefused ? refusedSeconds + 1 : 0) {
                batchSize = isRefused ? 1 : BURST_SIZE / 10;
                base.runForSeconds(1);
                assertThat(events).as("events before the disk is full").hasSizeLessThan(50_000);
            }
            batchSize = 1;
            fullBytes = disk.getUsedBytes();
        }

        private void writeHistory(JobSpec job) {
            startJob(job);
            batchSize = BURST_SIZE / 10;
            base.runForSeconds(25);
            batchSize = 1;
            base.runForSeconds(3);
        }

        /** The fault may delay the answer. */
        private void addStages(JobSpec job) {
            var unused = base.cluster.chooseAdminEndpoint().service().updateJob(new AdminRequest.UpdateJob("add", job));
        }

        void applyRemedy(JobSpec remedy) {
            if (suspends) {
                base.callAdmin((service, id) -> service.suspendJob(new AdminRequest.ChangeJob(id, JOB)));
            }
            // Only this stage has state whose input is deleted.
            if (fault == Fault.WINDOW_FILLS_DISK) {
                fixture.updateJobDiscardingState(remedy);
            } else {
                fixture.updateJob(remedy);
            }
            if (fault == Fault.ADDED_STAGES_FILL_DISK) {
                shortenInputRetention();
            }
            if (suspends) {
                base.callAdmin((service, id) -> service.resumeJob(new AdminRequest.ChangeJob(id, JOB)));
            }
        }

        void assertRecovery() throws IOException {
            long remedyMs = fixture.getTimeMs();
            waitForJob(
                    "the recovery",
                    job -> job.committedWatermark() > remedyMs + 10_000
                            && !isRefused
                            && (fullBytes == 0 || disk.getUsedBytes() < fullBytes * 2 / 3));
            fixture.stopSending(JOB);
            base.runForSeconds(3);

            assertThat(acceptedCount).isEqualTo(events.size());
            JobStatus job = base.getJob(JOB);
            assertThat(job.totals().valid()).isEqualTo(events.size());
            assertThat(job.totals().late()).as("late records with %s", this).isZero();
            assertThat(readRows()).containsExactlyElementsOf(recountRows());
        }

        private void waitForJob(String phase, Predicate<JobStatus> condition) {
            for (int second = 0; !condition.test(base.getJob(JOB)); second++) {
                JobStatus job = base.getJob(JOB);
                assertThat(second < TIMEOUT_SECONDS && job.state() != JobState.FAILED)
                        .withFailMessage("%s has not come with %s: %s %s", phase, this, job.timeliness(), job.reason())
                        .isTrue();
                base.runForSeconds(1);
            }
        }

        private void shortenInputRetention() {
            base.callAdmin(
                    (service, id) -> service.alterTopic(new AdminRequest.AlterTopic(id, TOPIC, 1_000L, null, null)));
        }

        /** Has a stage on {@code card}, and one without rows on {@code id} for each of {@code idWindowSeconds}. */
        private JobSpec createJob(long retentionMs, long maxLatenessMs, long... idWindowSeconds) {
            List<JobSpec.Window> windows = new ArrayList<>(List.of(createWindow(1, "card", 4, "cards")));
            for (int index = 0; index < idWindowSeconds.length; index++) {
                JobSpec.Window window = createWindow(index + 2, "id", idWindowSeconds[index], "ids-" + index);
                var having =
                        ExpressionParser.parseCondition(window.countFields().get(0) + " < 0");
                windows.add(window.replaceRules(new WindowRules(List.of(), null, List.of(), having, List.of())));
            }
            // The long timeout keeps the hold of the watermark from ending by itself.
            JobSpec.Source source = new SourceBuilder(TOPIC, JobSpec.Format.AVRO)
                    .setSchema(SCHEMA)
                    .setEventTimeField("time")
                    .setFailoverTimeoutMs(600_000)
                    .buildSource();
            return new JobSpec(
                            JOB,
                            1,
                            1,
                            2,
                            source,
                            new JobSpec.Deduplicate("id", retentionMs, null),
                            windows,
                            "exceptions")
                    .replaceCorrections(new Corrections("corrections", true, maxLatenessMs))
                    .replaceRegistry(new SchemaRegistry("http://registry"));
        }

        private JobSpec.Window createWindow(int stageId, String keyField, long sizeSeconds, String outputTopic) {
            return new JobSpec.Window(
                    stageId,
                    keyField,
                    List.of(sizeSeconds * 1_000),
                    List.of("count_" + sizeSeconds + "s"),
                    slideMs,
                    JobSpec.Emit.ON_EVENT,
                    outputTopic);
        }

        /** The producer repeats a refused batch. Its application blocks while the buffer is full. */
        private void sendEvents() {
            if (events.size() - acceptedCount < BURST_SIZE) {
                IntStream.range(0, batchSize)
                        .forEach(index -> events.add(new Event(events.size(), fixture.getTimeMs())));
            }
            if (hasRequestInFlight) {
                return;
            }
            int endIndex = events.size();
            MemoryRecords records = MemoryRecords.withRecords(
                    Compression.NONE,
                    events.subList(acceptedCount, endIndex).stream()
                            .map(this::encodeEvent)
                            .toArray(SimpleRecord[]::new));
            var batch = new PartitionService.ProducedBatch(0, Unpooled.wrappedBuffer(records.buffer()), result -> {
                hasRequestInFlight = false;
                isRefused = result.status() != PartitionService.Status.OK;
                acceptedCount = isRefused ? acceptedCount : endIndex;
            });
            hasRequestInFlight = true;
            TopicInfo topic = base.cluster.getTopic(TOPIC);
            var log =
                    base.cluster.getLogEndpoint(base.cluster.getShard(topic, 0).leader());
            log.loop().executeTask(() -> log.service().appendBatches(1, topic.id(), List.of(batch)));
        }

        private SimpleRecord encodeEvent(Event event) {
            byte[] id = ("x".repeat(220) + event.id()).getBytes(US_ASCII);
            ByteWriter datum = new ByteWriter(256);
            datum.writeZigzag(id.length);
            datum.writeBytes(id, 0, id.length);
            datum.writeZigzag(event.findCard());
            datum.writeZigzag(event.timeMs());
            return new SimpleRecord(event.timeMs(), SchemaPrefix.addPrefix(schemaId, datum.toByteArray()));
        }

        private List<String> readRows() throws IOException {
            List<String> rows = new ArrayList<>();
            for (byte[] value : fixture.readValues("cards")) {
                Decoder decoder = DecoderFactory.get().binaryDecoder(value, null);
                decoder.skipFixed(1 + Integer.BYTES);
                rows.add(decoder.readLong() + " " + decoder.readLong() + " " + decoder.readLong());
            }
            return rows.stream().sorted().toList();
        }

        /** The events are in the order of their times, so the last count of a key and window end is the complete one. */
        private List<String> recountRows() {
            Map<String, Integer> countsByRow = new HashMap<>();
            for (int index = 0; index < events.size(); index++) {
                long windowEnd = (events.get(index).timeMs() / slideMs + 1) * slideMs;
                int count = 0;
                for (int other = index;
                        other >= 0 && events.get(other).timeMs() >= windowEnd - 4_000;
                        other -= CARD_COUNT) {
                    count++;
                }
                countsByRow.put(events.get(index).findCard() + " " + windowEnd, count);
            }
            return countsByRow.entrySet().stream()
                    .map(row -> row.getKey() + " " + row.getValue())
                    .sorted()
                    .toList();
        }

        @Override
        public String toString() {
            return "fault=%s hasLookup=%s suspends=%s slideMs=%d usedBytes=%d fullBytes=%d"
                    .formatted(fault, hasLookup, suspends, slideMs, disk.getUsedBytes(), fullBytes);
        }
    }
}
