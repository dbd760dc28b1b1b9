package dev.gangway.simulation.scenario;

import java.util.List;
import java.util.random.RandomGenerator;

/** Uniform choices from a seeded random source. */
public final class Choices {
    private Choices() {}

    public static int chooseInt(RandomGenerator random, int... values) {
        return values[random.nextInt(values.length)];
    }

    public static <T> T chooseElement(RandomGenerator random, List<T> values) {
        return values.get(random.nextInt(values.size()));
    }

    public static boolean choosePercent(RandomGenerator random, int percent) {
        return random.nextInt(100) < percent;
    }
}
