package dev.gangway.benchmarks;

import dev.gangway.operators.stage.KeyGroupState;
import dev.gangway.protocol.job.Decoding;
import dev.gangway.protocol.job.ExpressionParser;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.SourceBuilder;
import dev.gangway.protocol.job.WindowRules;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One member's share of the standard load of 2M events/s, with deviations. The retention is shortened to the largest
 * window size, so that both reach their steady state at the same time.
 */
public record Workload(int eventsPerMs, int keyGroupCount, Set<Option> options) {
    private static final double CLUSTER_EVENTS_PER_MS = 2000;
    private static final int CLUSTER_PARTITION_COUNT = 150;
    private static final int BACKFILL_BARRIER_EVENTS = 85_000;
    private static final long WINDOW_SIZE_MS = 60_000;

    /** A deviation from the standard load. */
    public enum Option {
        STANDARD,
        /** 36-character UUIDs. */
        STRING_IDS,
        /** 19 characters that are not a number. */
        STRING_CARDS,
        JSON,
        /** Every field but the id is in a nested record. */
        NESTED,
        /** The amount has two decimal places. */
        DECIMAL,
        /** Values have a schema id. Every second batch has another version, whose fields differ in order and type. */
        REGISTRY,
        /** Both stages emit every window, with a slide of 10 s. */
        EVERY_WINDOW,
        GZIP,
        LZ4,
        SNAPPY,
        ZSTD,
        CARDS_10X,
        RETENTION_10X,
        WINDOW_10X,
        /** One card has half of the events. */
        HOT_CARD,
        NO_DEDUPLICATION,
        NO_WINDOWS,
        /** Every event is late, as when a producer is overloaded. */
        LATE,
        /** One batch in 40 is 10 s late, and the member writes its corrections. */
        LATE_PRODUCER,
        /** Every value lacks its last byte. */
        MALFORMED,
        /** Backfill mode, with a barrier after 4 MiB. */
        BACKFILL,
        /** The member also stores as many key groups as a standby. */
        STANDBY,
        /** The member also keeps as many key groups indexed and counted, as before a planned move. */
        PRELOAD,
        /** Other processes evict the L1 and L2 caches before each stage. */
        COLD_CACHES,
        /** This option and the following ones add rules to both window stages. */
        SUM,
        MIN,
        MAX,
        /** The merchants of each card, and the cards of each merchant. */
        DISTINCT,
        AVG,
STDDEV,
/** The other key and the time of the previous event. */
PREVIOUS,
/** The rows of amounts three deviations above the earlier average. It requires {@link #INCLUDE}. */
OUTLIERS,
/** A {@code where} and a {@code having} that every event and row satisfies. */
        FILTERS,
        /** Each stage has both key fields. */
        COMPOSITE,
        /** The event id and the amount. */
        INCLUDE,
        /** Only the card stage gets the rules. */
        PLAIN_MERCHANTS
    }

    /** {@code options} has names of {@link Option}, joined with "+". */
    public static Workload parseWorkload(int eventsPerMs, int keyGroupCount, String options) {
        return new Workload(
                eventsPerMs,
                keyGroupCount,
                Stream.of(options.split("\\+")).map(Option::valueOf).collect(Collectors.toSet()));
    }

    boolean hasOption(Option option) {
        return options.contains(option);
    }

    double getCardCount() {
        return 40e6 * getFactor(Option.CARDS_10X) * eventsPerMs / CLUSTER_EVENTS_PER_MS;
    }

    double getMerchantCount() {
        return 1e6 * eventsPerMs / CLUSTER_EVENTS_PER_MS;
    }

    int getPartitionCount() {
        return (int) Math.ceil(CLUSTER_PARTITION_COUNT * eventsPerMs / CLUSTER_EVENTS_PER_MS);
    }

    /** The event time between two barriers. */
    int getBarrierIntervalMs() {
        return hasOption(Option.BACKFILL) ? BACKFILL_BARRIER_EVENTS / eventsPerMs : 20;
    }

    /** The event time after which the state no longer grows. */
    long getHistoryMs() {
        return WINDOW_SIZE_MS * Math.max(getFactor(Option.RETENTION_10X), getFactor(Option.WINDOW_10X));
    }

    /** The memory of all key groups of a stage, for each event of its history. */
    double computeBytesPerEvent(List<KeyGroupState> groups) {
        double eventCount = (double) groups.get(0).getHistoryMs() * eventsPerMs;
        return groups.stream()
                        .mapToLong(group -> group.getMemory().getUsedBytes())
                        .sum()
                / eventCount;
    }

    JobSpec createJob() {
        InputSchemas schemas = new InputSchemas(this);
        JobSpec.Format format = hasOption(Option.JSON) ? JobSpec.Format.JSON : JobSpec.Format.AVRO;
        JobSpec.Mode mode = hasOption(Option.BACKFILL) ? JobSpec.Mode.BACKFILL : JobSpec.Mode.LIVE;
        long retentionMs = WINDOW_SIZE_MS * getFactor(Option.RETENTION_10X);
        JobSpec job = new JobSpec(
                "benchmark",
                1,
                1,
                keyGroupCount,
                new SourceBuilder("input", format)
                        .setSchema(hasOption(Option.JSON) ? null : schemas.buildJobSchema())
                        .setEventTimeField(findPath("event_time"))
                        .setMaxOutOfOrdernessMs(50)
                        .setFailoverTimeoutMs(45_000)
                        .setMode(mode)
                        .setStartFromMs(0)
                        .buildSource(),
                hasOption(Option.NO_DEDUPLICATION) ? null : new JobSpec.Deduplicate("event_id", retentionMs, "unique"),
                hasOption(Option.NO_WINDOWS)
                        ? List.of()
                        : List.of(createWindow(1, "card_id", 1), createWindow(2, "merchant_id", 100)),
                "exceptions");
        return hasOption(Option.REGISTRY)
                ? job.replaceDecoding(Decoding.CURRENT.replaceRegistry(schemas.createRegistry()))
                : job;
    }

    /** The name by which the job selects {@code field}. */
    private String findPath(String field) {
        return hasOption(Option.NESTED) ? (field.equals("card_id") ? "card." : "payment.") + field : field;
    }

    private JobSpec.Window createWindow(int stageId, String keyField, long slideMs) {
        long sizeMs = WINDOW_SIZE_MS * getFactor(Option.WINDOW_10X);
        boolean everyWindow = hasOption(Option.EVERY_WINDOW);
        return new JobSpec.Window(
                stageId,
                findPath(keyField),
                List.of(sizeMs / 6, sizeMs),
                List.of("count_10s", "count_60s"),
                everyWindow ? 10_000 : slideMs,
                everyWindow ? JobSpec.Emit.EVERY_WINDOW : JobSpec.Emit.ON_EVENT,
                keyField,
                keyField.equals("card_id")
                        ? createRules(findPath("merchant_id"))
                        : hasOption(Option.PLAIN_MERCHANTS) ? WindowRules.NONE : createRules(findPath("card_id")));
    }

    private WindowRules createRules(String otherKeyField) {
        String amount = findPath("amount_cents");
        Integer scale = hasOption(Option.DECIMAL) ? 2 : 0;
        List<WindowRules.Aggregate> aggregates = new ArrayList<>();
        if (hasOption(Option.SUM)) {
            aggregates.add(new WindowRules.Aggregate("sum", WindowRules.Function.SUM, amount, scale, null));
        }
        if (hasOption(Option.MIN)) {
            aggregates.add(new WindowRules.Aggregate("min", WindowRules.Function.MIN, amount, scale, null));
        }
        if (hasOption(Option.MAX)) {
            aggregates.add(new WindowRules.Aggregate("max", WindowRules.Function.MAX, amount, scale, null));
        }
        if (hasOption(Option.DISTINCT)) {
            aggregates.add(new WindowRules.Aggregate(
                    "distinct", WindowRules.Function.COUNT_DISTINCT, otherKeyField, null, null));
        }
        boolean selectsOutliers = hasOption(Option.OUTLIERS);
        if (hasOption(Option.AVG) || selectsOutliers) {
            aggregates.add(new WindowRules.Aggregate("avg", WindowRules.Function.AVG, amount, scale, null, null, selectsOutliers));
        }
        if (hasOption(Option.STDDEV) || selectsOutliers) {
            aggregates.add(new WindowRules.Aggregate("stddev", WindowRules.Function.STDDEV, amount, scale, null, null, selectsOutliers));
        }
        if (hasOption(Option.PREVIOUS)) {
            aggregates.add(new WindowRules.Aggregate("previous", WindowRules.Function.PREVIOUS, otherKeyField, null, null));
            aggregates.add(new WindowRules.Aggregate("gap", WindowRules.Function.TIME_SINCE_PREVIOUS, null, null, null));
        }
        boolean filters = hasOption(Option.FILTERS);
        String having = selectsOutliers ? amount + " > avg_60s + 3 * stddev_60s" : filters ? "count_60s > 0" : null;
        return new WindowRules(
                hasOption(Option.COMPOSITE) ? List.of(otherKeyField) : List.of(),
                filters
                        ? ExpressionParser.parseCondition(amount + " >= 0 AND " + findPath("merchant_id") + " <> -1")
                        : null,
                aggregates,
                having == null ? null : ExpressionParser.parseCondition(having),
                hasOption(Option.INCLUDE) ? List.of("event_id", amount) : List.of());
    }

    private int getFactor(Option option) {
        return hasOption(option) ? 10 : 1;
    }
}
