package dev.gangway.verifier.load;

import dev.gangway.verifier.format.Hashes;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * The schedule of the fleet load. Rates are log-uniform from 5 to 500 events/s. Of every ten producers, one is idle
 * between bursts of one second, and one is closed and restarted. Times count from the start of the load.
 */
final class ProducerGroup {
    /**
     * A period in which a producer sends.
     *
     * @param closesClient whether the next period uses a new client
     */
    record Period(long startMs, long durationMs, double eventsPerSecond, boolean closesClient) {}

    private static final double MIN_RATE = 5;
    private static final double MAX_RATE = 500;
    private static final int GROUP_SIZE = 10;
    private static final int IDLE_INDEX = 9;
    private static final int RESTARTING_INDEX = 4;
    private static final long BURST_MS = 1000;
    private static final long MEAN_RUN_MS = 20_000;
    private static final long MEAN_STOP_MS = 10_000;

    private final LoadOptions options;
    private final int producerCount;
    private final long seed;
    private final double rateFactor;

    /** With {@code scalesRates}, the rates of the producers that are not idle add up to {@code options.rate}. */
    ProducerGroup(LoadOptions options, int producerCount, long seed, boolean scalesRates) {
        this.options = options;
        this.producerCount = producerCount;
        this.seed = seed;
        double totalRate = IntStream.range(0, producerCount)
                .filter(producer -> producer % GROUP_SIZE != IDLE_INDEX)
                .mapToDouble(this::computeBaseRate)
                .sum();
        rateFactor = scalesRates ? options.rate / totalRate : 1;
    }

    List<Period> planPeriods(int producer) {
        SplittableRandom random = new SplittableRandom(Hashes.hashPair(seed, producer));
        double rate = rateFactor * computeBaseRate(producer);
        int groupIndex = producer % GROUP_SIZE;
        if (groupIndex != IDLE_INDEX && groupIndex != RESTARTING_INDEX) {
            return List.of(new Period(0, options.durationMs, rate, false));
        }
        boolean isIdle = groupIndex == IDLE_INDEX;
        List<Period> periods = new ArrayList<>();
        long startMs = isIdle ? 0 : random.nextLong(MEAN_STOP_MS);
        while (startMs < options.durationMs) {
            long durationMs =
                    Math.min(isIdle ? BURST_MS : drawAround(random, MEAN_RUN_MS), options.durationMs - startMs);
            periods.add(new Period(startMs, durationMs, isIdle ? MIN_RATE : rate, !isIdle));
            startMs += durationMs + drawAround(random, isIdle ? options.idleTimeMs : MEAN_STOP_MS);
        }
        return periods;
    }

    private double computeBaseRate(int producer) {
        return MIN_RATE * Math.pow(MAX_RATE / MIN_RATE, producer / Math.max(producerCount - 1.0, 1));
    }

    private static long drawAround(SplittableRandom random, long meanMs) {
        return meanMs / 2 + random.nextLong(meanMs + 1);
    }
}
