package dev.gangway.worker.task;

import dev.gangway.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Divides a data loop's time among the members of its jobs, by weighted fair queueing. The runnable member with the
 * least virtual time runs for one quantum, and then the loop polls its sockets. A member that uses less than its share
 * therefore waits for one quantum at most, and no time stays unused. See journal/decisions/job-isolation.md.
 */
public final class MemberScheduler {
    static final long EXCLUSIVE_QUANTUM_NS = TimeUnit.MILLISECONDS.toNanos(2);

    /** An epoch waits for another job's quantum at each of its steps, so a shared loop has shorter ones. */
    static final long SHARED_QUANTUM_NS = TimeUnit.MICROSECONDS.toNanos(500);

    /** A lookup waits for the rest of a quantum. Each quantum costs a poll of the sockets, so this applies only while lookups arrive. */
    static final long LOOKUP_QUANTUM_NS = TimeUnit.MICROSECONDS.toNanos(100);

    private static final long LOOKUP_PERIOD_NS = TimeUnit.SECONDS.toNanos(1);
    private static final long LOOKUP_EXPECTATION_NS = TimeUnit.MINUTES.toNanos(1);

    /** The virtual time of a member with a backlog advances this many times faster, so it gets at least a fifth. */
    static final int BACKLOG_COST_FACTOR = 4;

    /** How far a member that was idle may be behind the others. It bounds how long that member can exclude them. */
    static final long MAX_IDLE_CREDIT_NS = TimeUnit.MILLISECONDS.toNanos(50);

    private final EventLoop loop;
    private final List<Registration> registrations = new ArrayList<>();
    private final Runnable quantumTask = this::runNextQuantum;
    private Runnable quantumListener = () -> {};
    private long shortQuantaEndNs;
    private long lookupsExpectedUntilNs;
    private long virtualClockNs;
    private boolean quantumScheduled;

    /** The work of one member. */
    interface Schedulable {
        /** Works for about {@code quantumNs} at most. Returns whether work may remain. */
        boolean runQuantum(long quantumNs);

        boolean isCatchingUp();
    }

    public MemberScheduler(EventLoop loop) {
        this.loop = loop;
        shortQuantaEndNs = loop.getNanoTime();
        lookupsExpectedUntilNs = shortQuantaEndNs;
    }

    /** {@code listener} runs after each quantum, which may have advanced the state. */
    public void setQuantumListener(Runnable listener) {
        quantumListener = listener;
    }

    /** Call it when a lookup arrives. */
    public void shortenQuanta() {
        shortQuantaEndNs = loop.getNanoTime() + LOOKUP_PERIOD_NS;
        lookupsExpectedUntilNs = loop.getNanoTime() + LOOKUP_EXPECTATION_NS;
    }

    /** Whether the loop has had a lookup in the last minute, so that further ones are likely. */
    boolean expectsLookups() {
        return loop.getNanoTime() - lookupsExpectedUntilNs < 0;
    }

    Registration registerMember(Schedulable member) {
        Registration registration = new Registration(member);
        registrations.add(registration);
        return registration;
    }

    /** The number of jobs that have a member on the loop. */
    int getMemberCount() {
        return registrations.size();
    }

    /** Whether several jobs have a member on the loop. */
    boolean isShared() {
        return registrations.size() > 1;
    }

    /** The first quantum after an idle period is a plain task, which costs less than a timer. */
    private void scheduleQuantum() {
        if (!quantumScheduled) {
            quantumScheduled = true;
            loop.executeTask(quantumTask);
        }
    }

    private void runNextQuantum() {
        Registration next = findNextMember();
        if (next != null) {
            virtualClockNs = Math.max(virtualClockNs, next.virtualTimeNs);
            next.runQuantum();
            quantumListener.run();
        }
        quantumScheduled = findNextMember() != null;
        if (quantumScheduled) {
            loop.scheduleTask(0, quantumTask);
        }
    }

    private @Nullable Registration findNextMember() {
        Registration next = null;
        for (Registration candidate : registrations) {
            if (candidate.runnable && (next == null || candidate.virtualTimeNs < next.virtualTimeNs)) {
                next = candidate;
            }
        }
        return next;
    }

    /** One member's entry in the scheduler. */
    final class Registration {
        private final Schedulable member;
        private long virtualTimeNs;
        private boolean runnable;

        private Registration(Schedulable member) {
            this.member = member;
        }

        /** The member gets quanta until it reports that no work remains. */
        void requestQuantum() {
            runnable = true;
            virtualTimeNs = Math.max(virtualTimeNs, virtualClockNs - MAX_IDLE_CREDIT_NS);
            scheduleQuantum();
        }

        void cancel() {
            registrations.remove(this);
        }

        private void runQuantum() {
            runnable = false;
            boolean shared = isShared();
            long startNs = loop.getNanoTime();
            boolean hasWork = member.runQuantum(
                    startNs - shortQuantaEndNs < 0
                            ? LOOKUP_QUANTUM_NS
                            : shared ? SHARED_QUANTUM_NS : EXCLUSIVE_QUANTUM_NS);
            runnable |= hasWork;
            // The minimum cost keeps the order fair under a clock that does not advance during a task.
            long costNs = Math.max(1, loop.getNanoTime() - startNs);
            virtualTimeNs += shared && member.isCatchingUp() ? BACKLOG_COST_FACTOR * costNs : costNs;
        }
    }
}
