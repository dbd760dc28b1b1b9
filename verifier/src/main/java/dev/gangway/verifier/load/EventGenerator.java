package dev.gangway.verifier.load;

import static dev.gangway.verifier.format.Hashes.mixBits;

/**
 * Computes event n of a load from the seed and n alone, so producers share no state and a duplicate needs no history.
 */
final class EventGenerator {
    record Event(long idHigh, long idLow, long cardId, long merchantId, long amountCents, long eventTimeMs) {}

    /** Each random decision about an event has its own stream. */
    private enum Draw {
        IS_DUPLICATE,
        DUPLICATE_SOURCE,
        DUPLICATE_PARTITION,
        IS_HOT_ID,
        ID_HIGH,
        ID_LOW,
        IS_HOT_CARD,
        CARD,
        IS_HOT_MERCHANT,
        MERCHANT,
        AMOUNT,
        DISORDER,
        IS_HOT_PARTITION,
        SEND_TIME
    }

    private static final int DRAW_COUNT = Draw.values().length;
    private static final long HOT_ID_SEQUENCE = -1;
    private static final long MAX_AMOUNT_CENTS = 20_000;

    private final LoadOptions options;
    private final Schedule schedule;
    private final ZipfDistribution cards;
    private final ZipfDistribution merchants;
    private final long streamStart;
    private final long startTimeMs;
    private final long durationMs;

    EventGenerator(LoadOptions options, long seed, long startTimeMs) {
        this(options, Schedule.fromOptions(options), options.durationMs, seed, startTimeMs);
    }

    EventGenerator(LoadOptions options, Schedule schedule, long durationMs, long seed, long startTimeMs) {
        this.options = options;
        this.startTimeMs = startTimeMs;
        this.schedule = schedule;
        this.durationMs = durationMs;
        cards = new ZipfDistribution(options.cardCount, options.cardSkew);
        merchants = new ZipfDistribution(options.merchantCount, options.merchantSkew);
        streamStart = mixBits(seed);
    }

    long countEvents() {
        return schedule.countEventsBefore(durationMs);
    }

    long computeSendTimeMs(long sequence) {
        return startTimeMs + computeElapsedMs(sequence);
    }

    boolean isCopy(long sequence) {
        return isDuplicate(sequence) && findOriginal(sequence) != sequence;
    }

    /** A fleet producer sends each event at a random time before the next one's interval. */
    private long computeElapsedMs(long sequence) {
        long elapsedMs = schedule.computeSendTimeMs(sequence);
        return options.isFleet
                ? elapsedMs + drawBelow(sequence, Draw.SEND_TIME, schedule.computeSendTimeMs(sequence + 1) - elapsedMs)
                : elapsedMs;
    }

    Event createEvent(long sequence) {
        long original = isDuplicate(sequence) ? findOriginal(sequence) : sequence;
        long elapsedMs = computeElapsedMs(original);
        long idSequence = isChosen(original, Draw.IS_HOT_ID, options.hotEventIdShare) ? HOT_ID_SEQUENCE : original;
        long cardId = isChosen(original, Draw.IS_HOT_CARD, options.hotCardShare)
                ? 0
                : cards.computeRank(drawUniform(original, Draw.CARD)) + elapsedMs * options.newCardsPerSecond / 1000;
        long merchantId = isChosen(original, Draw.IS_HOT_MERCHANT, options.hotMerchantShare)
                ? 0
                : merchants.computeRank(drawUniform(original, Draw.MERCHANT));
        return new Event(
                drawBits(idSequence, Draw.ID_HIGH),
                drawBits(idSequence, Draw.ID_LOW),
                cardId,
                merchantId,
                1 + drawBelow(original, Draw.AMOUNT, MAX_AMOUNT_CENTS),
                startTimeMs + elapsedMs - drawBelow(original, Draw.DISORDER, options.disorderMs + 1));
    }

    /** An original's partition follows from its id; a duplicate may be in any partition. */
    int choosePartition(long sequence, Event event, int partitionCount) {
        if (isChosen(sequence, Draw.IS_HOT_PARTITION, options.hotPartitionShare)) {
            return 0;
        }
        long bits = isDuplicate(sequence) ? drawBits(sequence, Draw.DUPLICATE_PARTITION) : event.idLow();
        return Math.floorMod(bits, partitionCount);
    }

    private boolean isDuplicate(long sequence) {
        return sequence > 0 && isChosen(sequence, Draw.IS_DUPLICATE, options.duplicateShare);
    }

    /** Returns {@code sequence} itself if no original lies within the duplicate delay. */
    private long findOriginal(long sequence) {
        long oldestMs = Math.max(schedule.computeSendTimeMs(sequence) - options.duplicateDelayMs, 0);
        long oldest = Math.min(schedule.countEventsBefore(oldestMs), sequence);
        long original = oldest + drawBelow(sequence, Draw.DUPLICATE_SOURCE, sequence - oldest);
        while (original < sequence && isDuplicate(original)) {
            original++;
        }
        return original;
    }

    private boolean isChosen(long sequence, Draw draw, double share) {
        return share > 0 && drawUniform(sequence, draw) < share;
    }

    private long drawBelow(long sequence, Draw draw, long bound) {
        return (long) (drawUniform(sequence, draw) * bound);
    }

    private double drawUniform(long sequence, Draw draw) {
        return (drawBits(sequence, draw) >>> 11) * 0x1p-53;
    }

    @SuppressWarnings("EnumOrdinal") // The ordinal only separates the streams.
    private long drawBits(long sequence, Draw draw) {
        return mixBits(streamStart + (sequence * DRAW_COUNT + draw.ordinal()) * 0x9E3779B97F4A7C15L);
    }
}
