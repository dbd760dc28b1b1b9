package dev.gangway.worker;

import dev.gangway.protocol.control.NodeMessage;
import dev.gangway.runtime.EventLoop;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Asks one data loop for its members' progress, from the control loop, without ever waiting for it. */
final class ProgressProbe {
    private final EventLoop controlLoop;
    private final DataLoop dataLoop;

    /** The data loop writes both fields, which saves a wake-up of the control loop for each answer. */
    private volatile List<NodeMessage.MemberProgress> progress = List.of();

    private volatile boolean requested;
    private long requestTimeNs;

    ProgressProbe(EventLoop controlLoop, DataLoop dataLoop) {
        this.controlLoop = controlLoop;
        this.dataLoop = dataLoop;
    }

    /** Returns the last answer and asks for the next. A loop that has not answered is stalled by its own work. */
    List<NodeMessage.MemberProgress> takeProgress(boolean withMetrics) {
        if (requested) {
            long stalledMs = TimeUnit.NANOSECONDS.toMillis(controlLoop.getNanoTime() - requestTimeNs);
            return progress.stream()
                    .map(member -> new NodeMessage.MemberProgress(
                            member.attempt(),
                            member.memberIndex(),
                            member.durableWatermark(),
                            stalledMs,
                            List.of(),
                            member.shuffleStep(),
                            member.restoring(),
                            0,
                            null,
                            member.seenPositions()))
                    .toList();
        }
        List<NodeMessage.MemberProgress> answer = progress;
        requested = true;
        requestTimeNs = controlLoop.getNanoTime();
        dataLoop.executeTask(self -> {
            progress = self.checkMembers(withMetrics);
            requested = false;
        });
        return answer;
    }
}
