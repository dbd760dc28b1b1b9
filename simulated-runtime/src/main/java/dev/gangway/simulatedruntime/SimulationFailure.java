package dev.gangway.simulatedruntime;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** A failed simulation. The message names the seed that reproduces it. */
public final class SimulationFailure extends AssertionError {
    private static final long serialVersionUID = 1L;

    SimulationFailure(long seed, long elapsedNs, String reason, @Nullable Throwable cause) {
        super("seed=" + seed + " elapsed=" + Duration.ofNanos(elapsedNs) + ": " + reason, cause);
    }
}
