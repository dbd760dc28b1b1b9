package dev.gangway.worker.task;

import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.runtime.EventLoop;
import dev.gangway.shuffle.ShuffleTransport;
import dev.gangway.worker.log.LogClient;

/** What one data loop provides to the members of all jobs. */
public record LoopServices(
        EventLoop loop,
        MemberScheduler scheduler,
        ShuffleTransport transport,
        LogClient log,
        TaskPolicy policy,
        MemoryAccount memory) {
    public long memoryLimitBytes() {
        return memory.getLimitBytes();
    }

    public LoopServices replaceLoop(EventLoop newLoop) {
        return new LoopServices(newLoop, scheduler, transport, log, policy, memory);
    }
}
