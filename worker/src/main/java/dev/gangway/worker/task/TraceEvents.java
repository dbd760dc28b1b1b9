package dev.gangway.worker.task;

import jdk.jfr.Category;
import jdk.jfr.Description;
import jdk.jfr.Enabled;
import jdk.jfr.Event;
import jdk.jfr.Name;
import jdk.jfr.StackTrace;
import org.jspecify.annotations.Nullable;

/** The Flight Recorder events from which {@code benchmarks/run --trace} finds the critical path of each barrier. */
final class TraceEvents {
    private TraceEvents() {}

    @Category("Gangway")
    @Enabled(false)
    @StackTrace(false)
    abstract static class MemberEvent extends Event {
        long attempt;
        int memberIndex;
        long watermark;
    }

    @Name("gangway.InputRead")
    @Description("From a response of an input shard until it is decoded, with the state of its slowest partition")
    static final class InputRead extends MemberEvent {
        int shardId;
        long requestedClockMs;
        long readClockMs;

        @Nullable
        String holdCause;
    }

    @Name("gangway.StepFinished")
    @Description("A member's source has sent a barrier, or the member has finished an EpochStep for it")
    static final class StepFinished extends MemberEvent {
        String step = "";
    }
}
