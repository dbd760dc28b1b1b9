package dev.gangway.simulation;

/** Checks that are cheap enough to run after every simulated response. */
public final class Invariants {
    private Invariants() {}

    /** Fails the simulation with the formatted message unless {@code condition} holds. */
    @SuppressWarnings("AnnotateFormatMethod") // The annotation is not a dependency of the project.
    public static void require(boolean condition, String format, Object... arguments) {
        if (!condition) {
            throw new AssertionError(String.format(format, arguments));
        }
    }
}
