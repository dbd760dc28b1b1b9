package dev.gangway.protocol.log;

import java.util.EnumSet;
import java.util.Set;

/**
 * What a shard's leader knows about its topic's faults. A report replaces the previous one: a fault that it does not
 * list as ongoing has ended.
 *
 * <p>Stored layout, from the lowest bit: ongoing (9 bits), separatesSilences (1), occurred (9), whether delayMs is stored in
 * units of 10 ms (1), irregularProducers (1), delayMs (15), silenceMs (27), and a bit that release 0.3.0 left clear. Longer durations are clamped.
 *
 * @param occurred the faults that ended since the previous report, which may not have listed them. A {@code DELAY} that is also
 *     ongoing began {@code delayMs} ago; release 0.5.0 and earlier stored no fault in both sets
 * @param irregularProducers whether the topic has recently had a producer that omits partitions, which a partition's
 *     reader may never have seen
 * @param delayMs the longest known duration of a listed {@code DELAY} or {@code UNAVAILABLE}, or age of a batch with a {@code REFUSAL}
 * @param silenceMs for {@code SILENT_NODE}, the shortest silence of such a node
 * @param legacy whether release 0.3.0 stored the report, which then keeps that release's rules
 * @param separatesSilences whether each change of the shortest silence is reported, so that its start identifies a
 *     silence. Reports of release 0.4.0 and earlier have one hold for all silences
 */
@SuppressWarnings("EnumOrdinal") // The stored form of a fault is its position.
public record FaultReport(
        Set<Fault> ongoing,
        Set<Fault> occurred,
        boolean irregularProducers,
        long delayMs,
        long silenceMs,
        boolean legacy,
        boolean separatesSilences) {
    public static final long MAX_DELAY_MS = Short.MAX_VALUE;

    private static final long COARSE_UNIT_MS = 10;

    /** The limit of {@code delayMs} with a {@code REFUSAL}. It exceeds the default delivery timeouts of stock producers. */
    public static final long MAX_REFUSED_AGE_MS = COARSE_UNIT_MS * MAX_DELAY_MS;

    /** Silences whose starts differ by at most this are the same. Stored reports depend on the value. */
    public static final long SILENCE_START_TOLERANCE_MS = 300;

    private static final int SEPARATES_SILENCES_SHIFT = 9;
    private static final int OCCURRED_SHIFT = 10;
    private static final int COARSE_DELAY_SHIFT = 19;
    private static final int IRREGULAR_SHIFT = 20;
    private static final int DELAY_SHIFT = 21;
    private static final int SILENCE_SHIFT = 36;
    private static final long MAX_SILENCE_MS = (1 << 27) - 1;

    public FaultReport(
            Set<Fault> ongoing, Set<Fault> occurred, boolean irregularProducers, long delayMs, long silenceMs) {
        this(ongoing, occurred, irregularProducers, delayMs, silenceMs, false, true);
    }

    public boolean containsFault(Fault fault) {
        return ongoing.contains(fault) || occurred.contains(fault);
    }

    public long encodeReport() {
        boolean isCoarse = separatesSilences && occurred.contains(Fault.REFUSAL) && delayMs > MAX_DELAY_MS;
        long storedDelay = isCoarse ? (delayMs - 1) / COARSE_UNIT_MS + 1 : delayMs;
        return encodeFaults(ongoing)
                | (separatesSilences ? 1L : 0L) << SEPARATES_SILENCES_SHIFT
                | encodeFaults(occurred) << OCCURRED_SHIFT
                | (irregularProducers ? 1L : 0L) << IRREGULAR_SHIFT
                | (isCoarse ? 1L : 0L) << COARSE_DELAY_SHIFT
                | Math.min(storedDelay, MAX_DELAY_MS) << DELAY_SHIFT
                | Math.min(silenceMs, MAX_SILENCE_MS) << SILENCE_SHIFT
                | (legacy ? 0 : Long.MIN_VALUE);
    }

    public static FaultReport decodeReport(long bits) {
        return new FaultReport(
                decodeFaults(bits),
                decodeFaults(bits >>> OCCURRED_SHIFT),
                (bits >>> IRREGULAR_SHIFT & 1) != 0,
                (bits >>> DELAY_SHIFT & MAX_DELAY_MS) * ((bits >>> COARSE_DELAY_SHIFT & 1) != 0 ? COARSE_UNIT_MS : 1),
                bits >>> SILENCE_SHIFT & MAX_SILENCE_MS,
                bits >= 0,
                bits < 0 && (bits >>> SEPARATES_SILENCES_SHIFT & 1) != 0);
    }

    private static long encodeFaults(Set<Fault> faults) {
        return faults.stream().mapToLong(fault -> 1L << fault.ordinal()).sum();
    }

    private static Set<Fault> decodeFaults(long bits) {
        Set<Fault> faults = EnumSet.allOf(Fault.class);
        faults.removeIf(fault -> (bits >>> fault.ordinal() & 1) == 0);
        return faults;
    }
}
