package dev.gangway.log.replication;

import jdk.jfr.Category;
import jdk.jfr.Description;
import jdk.jfr.Enabled;
import jdk.jfr.Event;
import jdk.jfr.Name;
import jdk.jfr.StackTrace;

/** The Flight Recorder events that divide the {@code input} and {@code append} segments of {@code benchmarks/run --trace}. */
public final class TraceEvents {
    private TraceEvents() {}

    @Category("Gangway")
    @Enabled(false)
    @StackTrace(false)
    abstract static class LogEvent extends Event {}

    @Name("gangway.GroupCommit")
    @Description("From a leader's flush until its commit")
    static final class GroupCommit extends LogEvent {
        int shardId;
        String kind = "";
        long byteCount;
        long oldestEntryWaitUs;
        boolean syncedLocally;
    }

    @Name("gangway.InputFetch")
    @Description("From the arrival of a source's fetch until its answer")
    public static final class InputFetch extends LogEvent {
        public int shardId;
        public long requestedClockMs;
        public long readClockMs;
        public long logClockMs;
    }

    @Name("gangway.ReadAdvance")
    @Description("From a read time until the leader has appended every earlier request")
    public static final class ReadAdvance extends LogEvent {
        public long clockMs;
        public long lagMs;
    }

    @Name("gangway.BlockedProducer")
    @Description("From a producer's last allowed request until its next one")
    public static final class BlockedProducer extends LogEvent {}
}
