package dev.gangway.simulation.scenario;

import static dev.gangway.simulation.scenario.Choices.chooseElement;
import static dev.gangway.simulation.scenario.Choices.chooseInt;
import static dev.gangway.simulation.scenario.Choices.choosePercent;

import dev.gangway.protocol.job.Corrections;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.SourceBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Generates jobs whose windows and retention are short enough to expire within a simulation. */
public final class JobShapes {
    public static final long MAX_OUT_OF_ORDERNESS_MS = 50;
    public static final long MAX_CLOCK_SKEW_MS = 400;
    public static final long MAX_WINDOW_MS = 500;
    public static final long RESIZED_WINDOW_MS = 750;
    public static final String RESIZED_COUNT_FIELD = "count_" + RESIZED_WINDOW_MS + "ms";
    public static final long MAX_RETENTION_MS = 2_000;
    public static final long CORRECTION_INTERVAL_MS = 1_000;

    /** Prefixes the name of an optional field that repeats a key only if it is even. */
    public static final String EVEN_KEY_PREFIX = "even_";

    private static final long PRODUCER_TIMEOUT_MS = 2_000;
    private static final long FAILOVER_TIMEOUT_MS = 45_000;
    private static final String AVRO_SCHEMA = """
            {"type": "record", "name": "Event", "fields": [
              {"name": "event_id", "type": "string"},
              {"name": "card_id", "type": "long"},
              {"name": "merchant_id", "type": "long"},
              {"name": "event_time", "type": "long"},
              {"name": "even_card_id", "type": ["null", "long"]},
              {"name": "even_merchant_id", "type": ["null", "long"]},
              {"name": "payment", "type": ["null", {"type": "record", "name": "Payment", "fields": [
                {"name": "amount", "type": "string"},
                {"name": "status", "type": {"type": "enum", "name": "Status", "symbols": ["approved", "declined"]}}]}]}]}
            """;

    private JobShapes() {}

    static JobSpec generateJob(
            RandomGenerator random, String name, String topic, JobSpec.Format format, JobSpec.Mode mode) {
        JobSpec.Source source = new SourceBuilder(topic, format)
                .setSchema(format == JobSpec.Format.AVRO ? AVRO_SCHEMA : null)
                .setEventTimeField("event_time")
                .setMaxOutOfOrdernessMs(MAX_OUT_OF_ORDERNESS_MS)
                .setMaxClockSkewMs(MAX_CLOCK_SKEW_MS)
                .setProducerTimeoutMs(PRODUCER_TIMEOUT_MS)
                .setFailoverTimeoutMs(FAILOVER_TIMEOUT_MS)
                .setMode(mode)
                .buildSource();
        JobSpec.Deduplicate deduplicate = choosePercent(random, 75)
                ? new JobSpec.Deduplicate(
                        "event_id",
                        random.nextLong(MAX_WINDOW_MS, MAX_RETENTION_MS),
                        choosePercent(random, 85) ? name + "-unique" : null)
                : null;
        int windowCount = deduplicate != null && deduplicate.outputTopic() != null
                ? chooseInt(random, 0, 1, 1, 2, 2)
                : chooseInt(random, 1, 2);
        List<JobSpec.Window> windows = IntStream.rangeClosed(1, windowCount)
                .mapToObj(stageId -> generateWindow(random, name, stageId))
                .toList();
        int parallelism = random.nextInt(1, 6);
        return limitLateness(new JobSpec(
                name,
                parallelism,
                random.nextInt(1, parallelism + 1),
                parallelism + random.nextInt(4),
                source,
                deduplicate,
                windows,
                name + "-exceptions"));
    }

    /** Gives about half of the jobs a {@code max_lateness} that some late records exceed, and the others the default. */
    public static JobSpec limitLateness(JobSpec job) {
        if (job.windows().isEmpty()) {
            return job;
        }
        Corrections defaults = Corrections.createDefault(job.name(), job.deduplicate());
        long maxLatenessMs = Math.min(defaults.maxLatenessMs(), MAX_RETENTION_MS) / 3;
        return job.replaceCorrections(
                job.maxParallelism() % 2 == 0
                        ? defaults
                        : new Corrections(defaults.outputTopic(), false, maxLatenessMs));
    }

    private static JobSpec.Window generateWindow(RandomGenerator random, String jobName, int stageId) {
        boolean everyWindow = choosePercent(random, 35);
        List<Long> sizesMs = chooseElement(
                random, List.of(List.of(MAX_WINDOW_MS), List.of(250L, MAX_WINDOW_MS), List.of(MAX_WINDOW_MS, 250L)));
        return new JobSpec.Window(
                stageId,
                random.nextBoolean() ? "card_id" : "merchant_id",
                sizesMs,
                sizesMs.stream().map(sizeMs -> "count_" + sizeMs + "ms").toList(),
                everyWindow ? chooseInt(random, 50, 125, 250) : chooseInt(random, 1, 10, 125),
                everyWindow ? JobSpec.Emit.EVERY_WINDOW : JobSpec.Emit.ON_EVENT,
                jobName + "-counts-" + stageId);
    }

    /** The last stage keeps its first size, which its rules may name, and gets {@link #RESIZED_WINDOW_MS} as its second. */
    public static JobSpec resizeLastWindow(JobSpec job) {
        List<JobSpec.Window> windows = new ArrayList<>(job.windows());
        JobSpec.Window last = windows.remove(windows.size() - 1);
        windows.add(new JobSpec.Window(
                last.stageId(),
                last.keyField(),
                List.of(last.sizesMs().get(0), RESIZED_WINDOW_MS),
                List.of(last.countFields().get(0), RESIZED_COUNT_FIELD),
                last.slideMs(),
                last.emit(),
                last.outputTopic(),
                last.rules()));
        return job.replaceStages(job.name(), job.deduplicate(), windows);
    }

    /** The output topic of the window stage that an update adds. */
    public static String getAddedTopic(JobSpec job) {
        return job.name() + "-added";
    }

    /** Returns {@code job} with another parallelism, and if {@code addsWindow} with a stage that counts as its first one does, but by a key that many events lack. */
    public static JobSpec createUpdate(JobSpec job, int parallelism, boolean addsWindow) {
        List<JobSpec.Window> windows = new ArrayList<>(job.windows());
        if (addsWindow && !windows.isEmpty()) {
            JobSpec.Window first = windows.get(0);
            windows.add(new JobSpec.Window(
                    windows.size() + 1,
                    EVEN_KEY_PREFIX + first.keyField(),
                    first.sizesMs(),
                    first.countFields(),
                    first.slideMs(),
                    first.emit(),
                    getAddedTopic(job),
                    first.rules()));
        }
        return new JobSpec(
                job.name(),
                parallelism,
                Math.min(parallelism, job.minParallelism()),
                job.maxParallelism(),
                job.source(),
                job.deduplicate(),
                windows,
                job.exceptionsTopic(),
                job.outputRetentions(),
                job.replicas(),
                job.corrections());
    }
}
