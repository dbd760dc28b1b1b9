package dev.gangway.worker.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.gangway.worker.ManualLoop;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Members whose work advances a manual clock. */
final class MemberSchedulerTest {
    private static final long MILLISECOND_NS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long SECOND_NS = TimeUnit.SECONDS.toNanos(1);
    private static final long UNLIMITED_WORK_NS = TimeUnit.HOURS.toNanos(1);

    private final ManualLoop loop = new ManualLoop();
    private final MemberScheduler scheduler = new MemberScheduler(loop);

    @Test
    void liveMemberBelowItsShareNeverWaitsForABacklog() {
        ModelMember draining = new ModelMember(true);
        ModelMember live = new ModelMember(false);
        draining.addWork(UNLIMITED_WORK_NS);
        loop.runFor(SECOND_NS);

        for (int epoch = 0; epoch < 100; epoch++) {
            live.addWork(7 * MILLISECOND_NS);
            loop.runFor(7 * MILLISECOND_NS);
            assertThat(live.remainingNs).as("epoch=%d", epoch).isZero();
            loop.runFor(3 * MILLISECOND_NS);
        }
        assertThat(draining.usedNs).isEqualTo(SECOND_NS + 300 * MILLISECOND_NS);
    }

    @Test
    void backlogGetsAFifthOfTheLoopBesideAMemberThatIsNeverIdle() {
        ModelMember draining = new ModelMember(true);
        draining.addWork(UNLIMITED_WORK_NS);
        new ModelMember(false).addWork(UNLIMITED_WORK_NS);

        loop.runFor(SECOND_NS);

        assertThat(draining.usedNs).isCloseTo(SECOND_NS / 5, within(MILLISECOND_NS));
    }

    @Test
    void memberThatWasIdleExcludesAnotherForItsCreditAtMostAndThenSharesEqually() {
        ModelMember first = new ModelMember(false);
        ModelMember second = new ModelMember(false);
        first.addWork(UNLIMITED_WORK_NS);
        loop.runFor(SECOND_NS);

        second.addWork(UNLIMITED_WORK_NS);
        loop.runFor(SECOND_NS);

        assertThat(second.usedNs)
                .isCloseTo((SECOND_NS + MemberScheduler.MAX_IDLE_CREDIT_NS) / 2, within(MILLISECOND_NS));
    }

    @Test
    void quantumIsShortOnlyWhileTheLoopIsShared() {
        ModelMember remaining = new ModelMember(true);
        ModelMember canceled = new ModelMember(false);
        remaining.addWork(UNLIMITED_WORK_NS);
        loop.runFor(1);
        assertThat(remaining.usedNs).isEqualTo(MemberScheduler.SHARED_QUANTUM_NS);

        canceled.addWork(UNLIMITED_WORK_NS);
        canceled.registration.cancel();
        loop.runFor(1);

        assertThat(remaining.usedNs)
                .isEqualTo(MemberScheduler.SHARED_QUANTUM_NS + MemberScheduler.EXCLUSIVE_QUANTUM_NS);
        assertThat(canceled.usedNs).isZero();
    }

    @Test
    void idleLoopHasNoScheduledTask() {
        ModelMember member = new ModelMember(false);
        member.addWork(5 * MILLISECOND_NS);

        loop.runFor(SECOND_NS);

        assertThat(member.remainingNs).isZero();
        assertThat(loop.tasks).isEmpty();
    }

    private final class ModelMember implements MemberScheduler.Schedulable {
        final MemberScheduler.Registration registration = scheduler.registerMember(this);
        final boolean catchingUp;
        long remainingNs;
        long usedNs;

        ModelMember(boolean catchingUp) {
            this.catchingUp = catchingUp;
        }

        void addWork(long workNs) {
            remainingNs += workNs;
            registration.requestQuantum();
        }

        @Override
        public boolean runQuantum(long quantumNs) {
            long workNs = Math.min(quantumNs, remainingNs);
            loop.nowNs += workNs;
            remainingNs -= workNs;
            usedNs += workNs;
            return remainingNs > 0;
        }

        @Override
        public boolean isCatchingUp() {
            return catchingUp;
        }
    }
}
