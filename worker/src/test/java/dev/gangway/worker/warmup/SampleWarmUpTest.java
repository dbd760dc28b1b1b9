package dev.gangway.worker.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.SourceBuilder;
import dev.gangway.simulatedruntime.Simulator;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class SampleWarmUpTest {
    private static final Duration DURATION = Duration.ofMillis(500);
    private static final String STRING_SCHEMA = """
            {"type": "record", "name": "Event", "fields": [
              {"name": "id", "type": "string"},
              {"name": "card", "type": ["null", "string"]},
              {"name": "time", "type": "string"}]}""";

    private final Simulator simulator = new Simulator(1);
    private final UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(true);
    private final SampleWarmUp warmUp = new SampleWarmUp(
            simulator.addHost("worker").start().createEnvironment().loop(), allocator, DURATION, 1L << 30);

    static Stream<JobSpec> listJobs() {
        JobSpec.Deduplicate deduplicate = new JobSpec.Deduplicate("id", 300_000, null);
        return Stream.of(
                createJob(null, deduplicate, createWindow(1, JobSpec.Emit.ON_EVENT)),
                createJob(STRING_SCHEMA, deduplicate, createWindow(7, JobSpec.Emit.ON_EVENT)),
                createJob(null, null, createWindow(1_000, JobSpec.Emit.EVERY_WINDOW)),
                createJob(STRING_SCHEMA, deduplicate));
    }

    @ParameterizedTest
    @MethodSource("listJobs")
    void processesValidEventsOfTheAdoptedJobAndReleasesItsBuffers(JobSpec job) {
        warmUp.adoptJob(job);
        simulator.runFor(DURATION.multipliedBy(2));

        assertThat(warmUp.getCompletion()).isCompletedWithValueMatching(count -> count > 10_000);
        assertThat(warmUp.isStopped()).isTrue();
        assertThat(warmUp.getLookupAnswerCount() > 100).isEqualTo(!job.windows().isEmpty());
        assertThat(allocator.metric().usedDirectMemory()).isZero();
    }

    /** After a restart, corrections compare the replayed state with the changelog of the earlier attempt. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void defaultJobRunsForTheWholeDuration(long seed) {
        Duration duration = Duration.ofSeconds(12);
        Simulator seeded = new Simulator(seed);
        SampleWarmUp longWarmUp = new SampleWarmUp(
                seeded.addHost("worker").start().createEnvironment().loop(), allocator, duration, 2L << 30);
        longWarmUp.start();
        seeded.runFor(duration);
        longWarmUp.stop();
        seeded.runFor(Duration.ofMillis(1));

        assertThat(longWarmUp.getCompletion()).isCompletedWithValueMatching(count -> count > 500_000);
    }

    @Test
    void waitsForARealJobAfterTheDefaultJob() {
        warmUp.start();
        simulator.runFor(DURATION.multipliedBy(2));
        assertThat(warmUp.getCompletion()).isNotDone();

        warmUp.stop();
        simulator.runFor(Duration.ofMillis(1));
        assertThat(warmUp.getCompletion()).isCompletedWithValueMatching(count -> count > 10_000);
    }

    @Test
    void awaitedJobRunsOnlyForTheRemainingDuration() {
        warmUp.start();
        simulator.runFor(DURATION.dividedBy(2));
        warmUp.adoptAwaitedJob(SampleJobs.createDefaultJob());
        simulator.runFor(DURATION.dividedBy(2).minusMillis(10));
        assertThat(warmUp.getCompletion()).isNotDone();

        simulator.runFor(Duration.ofMillis(20));
        assertThat(warmUp.getCompletion()).isDone();
    }

    @Test
    void stopsAtOnceAndIgnoresLaterCalls() {
        warmUp.start();
        simulator.runFor(Duration.ofMillis(50));
        warmUp.stop();
        simulator.runFor(Duration.ofMillis(1));
        assertThat(warmUp.getCompletion()).isDone();

        warmUp.adoptJob(SampleJobs.createDefaultJob());
        warmUp.stop();
        simulator.runFor(DURATION.multipliedBy(2));
        assertThat(warmUp.isStopped()).isTrue();
    }

    private static JobSpec.Window createWindow(long slideMs, JobSpec.Emit emit) {
        return new JobSpec.Window(3, "card", List.of(70_000L), List.of("count_70s"), slideMs, emit, "counts");
    }

    private static JobSpec createJob(
            @Nullable String schema, JobSpec.@Nullable Deduplicate deduplicate, JobSpec.Window... windows) {
        JobSpec.Source source = new SourceBuilder("events", schema == null ? JobSpec.Format.JSON : JobSpec.Format.AVRO)
                .setSchema(schema)
                .setEventTimeField("time")
                .setMaxOutOfOrdernessMs(50)
                .setFailoverTimeoutMs(45_000)
                .setMode(JobSpec.Mode.BACKFILL)
                .setStartFromMs(JobSpec.Source.LATEST)
                .buildSource();
        return new JobSpec("job", 150, 1, 600, source, deduplicate, List.of(windows), "exceptions");
    }
}
