package dev.gangway.verifier.load;

import dev.gangway.verifier.job.Durations;
import picocli.CommandLine.Option;

/** The content and schedule of a load. The defaults are the standard load, except for the rate. */
final class LoadOptions {
    enum Format {
        AVRO,
        JSON
    }

    @Option(names = "--rate", defaultValue = "100000", description = "Events per second, over all processes.")
    long rate;

    @Option(names = "--duration", converter = Durations.class, defaultValue = "60s", paramLabel = "DURATION")
    long durationMs;

    @Option(names = "--cards", defaultValue = "40000000", description = "Number of cards.")
    long cardCount;

    @Option(names = "--card-skew", defaultValue = "0.6", description = "Zipf exponent of cards.")
    double cardSkew;

    @Option(
            names = "--new-cards-per-second",
            defaultValue = "0",
            description = "Shifts the card ids at this rate, so that cards appear and disappear.")
    long newCardsPerSecond;

    @Option(names = "--merchants", defaultValue = "1000000", description = "Number of merchants.")
    long merchantCount;

    @Option(names = "--merchant-skew", defaultValue = "0.9", description = "Zipf exponent of merchants.")
    double merchantSkew;

    @Option(names = "--hot-merchant-share", defaultValue = "0.2", description = "Share of events with merchant 0.")
    double hotMerchantShare;

    @Option(names = "--hot-card-share", defaultValue = "0", description = "Share of events with card 0.")
    double hotCardShare;

    @Option(
            names = "--hot-event-id-share",
            defaultValue = "0",
            description = "Share of events that are restamped copies of one id.")
    double hotEventIdShare;

    @Option(names = "--hot-partition-share", defaultValue = "0", description = "Share of events sent to partition 0.")
    double hotPartitionShare;

    @Option(names = "--duplicate-share", defaultValue = "0.01", description = "Share of unchanged copies.")
    double duplicateShare;

    @Option(
            names = "--duplicate-delay",
            converter = Durations.class,
            defaultValue = "30s",
            paramLabel = "DURATION",
            description = "Largest delay of a copy.")
    long duplicateDelayMs;

    @Option(
            names = "--disorder",
            converter = Durations.class,
            defaultValue = "20ms",
            paramLabel = "DURATION",
            description = "Largest delay between an event's time and its send.")
    long disorderMs;

    @Option(names = "--burst-factor", defaultValue = "1", description = "Multiplies the rate during the burst.")
    double burstFactor;

    @Option(names = "--burst-start", converter = Durations.class, defaultValue = "30s", paramLabel = "DURATION")
    long burstStartMs;

    @Option(names = "--burst-duration", converter = Durations.class, defaultValue = "10s", paramLabel = "DURATION")
    long burstDurationMs;

    @Option(names = "--format", defaultValue = "avro", description = "avro or json.")
    Format format;

    @Option(names = "--string-ids", description = "event_id is a 36-character UUID string; always so in JSON.")
    boolean hasStringIds;

    @Option(names = "--string-cards", description = "card_id is a string.")
    boolean hasStringCards;

    @Option(names = "--sticky", description = "Leaves the partition to the producer's sticky partitioner.")
    boolean isSticky;

    @Option(names = "--keyed", description = "The record key is the card id, which the producer's partitioner hashes.")
    boolean isKeyed;

    @Option(
            names = "--fleet",
            description = "200 producers with default settings and 5 to 500 events/s each, or --rate in total."
                    + " A tenth are idle, and a tenth stop and restart.")
    boolean isFleet;

    @Option(
            names = "--idle-time",
            converter = Durations.class,
            defaultValue = "20s",
            paramLabel = "DURATION",
            description = "Mean time between the one-second bursts of an idle fleet producer.")
    long idleTimeMs;

    @Option(
            names = "--late-after",
            converter = Durations.class,
            defaultValue = "50ms",
            paramLabel = "DURATION",
            description =
                    "The send record lists the records with a longer delay. At most the job's max_out_of_orderness.")
    long lateAfterMs;

    void validateOptions() {
        requireRange("--rate", (double) rate, 1, 1e9);
        requireRange("--cards", (double) cardCount, 1, 1e15);
        requireRange("--merchants", (double) merchantCount, 1, 1e15);
        requireRange("--card-skew", cardSkew, 0, 10);
        requireRange("--merchant-skew", merchantSkew, 0, 10);
        requireRange("--new-cards-per-second", (double) newCardsPerSecond, 0, 1e9);
        requireRange("--hot-merchant-share", hotMerchantShare, 0, 1);
        requireRange("--hot-card-share", hotCardShare, 0, 1);
        requireRange("--hot-event-id-share", hotEventIdShare, 0, 1);
        requireRange("--hot-partition-share", hotPartitionShare, 0, 1);
        requireRange("--duplicate-share", duplicateShare, 0, 0.9);
        requireRange("--burst-factor", burstFactor, 0.001, 1000);
    }

    static void requireRange(String option, double value, double minimum, double maximum) {
        if (!(value >= minimum && value <= maximum)) {
            throw new IllegalArgumentException(option + "=" + value + " must be from " + minimum + " to " + maximum);
        }
    }
}
