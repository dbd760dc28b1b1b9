package dev.gangway.protocol.job;

import java.util.List;

/**
 * A definition of a window stage that an update has replaced or removed. It defines the rows of its topic that follow those of
 * the previous definition, and their corrections. Definitions that differ only in {@code having} share a stage and its state.
 *
 * @param startMs it defines only later window ends
 * @param endMs the last window end that it defines
 * @param endsStage whether no later definition has its stage id
 */
public record FormerWindow(JobSpec.Window window, long startMs, long endMs, boolean endsStage) {
    public FormerWindow limitEnd(long maxEndMs) {
        return new FormerWindow(window, startMs, Math.min(endMs, maxEndMs), endsStage);
    }

    public FormerWindow replaceStart(long newStartMs) {
        return new FormerWindow(window, newStartMs, endMs, endsStage);
    }

    /** The rules of the row at {@code windowEnd}. {@code formerWindows} are the earlier definitions of {@code current}'s stage. */
    public static WindowRules findRules(List<FormerWindow> formerWindows, JobSpec.Window current, long windowEnd) {
        for (FormerWindow former : formerWindows) {
            if (windowEnd <= former.endMs) {
                return former.window.rules();
            }
        }
        return current.rules();
    }
}
