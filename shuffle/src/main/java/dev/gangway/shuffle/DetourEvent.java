package dev.gangway.shuffle;

import jdk.jfr.Category;
import jdk.jfr.Description;
import jdk.jfr.Event;
import jdk.jfr.Name;
import jdk.jfr.StackTrace;

/** The Flight Recorder event of one {@link Detour}. */
@Name("gangway.ShuffleDetour")
@Category("Gangway")
@Description(
        "A member has duplicated its frames for a peer through a third member, until the direct connection answered")
@StackTrace(false)
final class DetourEvent extends Event {
    long attempt;
    int memberIndex;
    int peerIndex;
    int intermediaryIndex;

    @Description("The age of the oldest unacknowledged frame at the start")
    long delayMs;

    int sentFrameCount;
    long sentBytes;

    @Description("The peer's frames that arrived through a third member before they arrived directly")
    int acceptedFrameCount;

    @Description("Whether the detour has reached its limit of time or bytes")
    boolean exhausted;
}
