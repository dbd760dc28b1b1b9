package dev.gangway.worker.warmup;

import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.runtime.Address;
import dev.gangway.runtime.Environment;
import dev.gangway.runtime.EventLoop;
import dev.gangway.runtime.inmemory.InMemoryNetwork;
import dev.gangway.shuffle.Cells;
import dev.gangway.shuffle.ShuffleTransport;
import dev.gangway.worker.log.LogClient;
import dev.gangway.worker.task.LoopServices;
import dev.gangway.worker.task.MemberScheduler;
import dev.gangway.worker.task.TaskPolicy;
import io.netty.buffer.ByteBufAllocator;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Compiles a worker's data path before the first real event, by repeating {@link WarmUpRun}s on synthetic input. It has
 * its own event loop, an in-memory network and a private log, so no real job can observe it. See
 * journal/decisions/worker-warm-up.md.
 *
 * <p>Transitions: the default job to the first real job's format, and either to stopped. Each job runs for at most
 * {@code duration}. The public methods may be called from any thread.
 */
public final class SampleWarmUp {
    /** A run's state is at most an eighth of each member's limit. */
    private static final long MAX_MEMBER_MEMORY_BYTES = 128 << 20;

    /** Enough for C1. C2 would specialize the handlers to the warm-up's channel, and real clients would deoptimize them. */
    private static final int MAX_LOOKUP_COUNT = 3_000;

    private static final int AWAITED_DURATION_DIVISOR = 4;

    /** Any member of a large group may become a relay in a restart. */
    private static final TaskPolicy RELAY_POLICY = new TaskPolicy() {
        @Override
        public Cells chooseCells(List<Address> addresses) {
            return Cells.divideIntoCells(addresses, 2);
        }
    };

    private final EventLoop loop;
    private final ByteBufAllocator allocator;
    private final Duration duration;
    private final long memoryLimitBytes;
    private final CompletableFuture<Long> completion = new CompletableFuture<>();
    private JobSpec job = SampleJobs.createDefaultJob();
    private @Nullable WarmUpRun run;
    private long deadlineNs;
    private long recordCount;
    private long lookupAnswerCount;
    private boolean hasRealJob;
    private volatile boolean stopped;

    /**
     * @param loop serves nothing else; an error of the warm-up escapes to it
     * @param memoryLimitBytes the worker's limit, of which the warm-up uses at most an eighth
     */
    public SampleWarmUp(EventLoop loop, ByteBufAllocator allocator, Duration duration, long memoryLimitBytes) {
        this.loop = loop;
        this.allocator = allocator;
        this.duration = duration;
        this.memoryLimitBytes = memoryLimitBytes;
    }

    public void start() {
        loop.executeTask(() -> restartRuns(duration));
    }

    /** Continues with the format and stages of {@code realJob}. Only the first call has an effect. */
    public void adoptJob(JobSpec realJob) {
        adoptJob(realJob, duration);
    }

    /** Like {@link #adoptJob}, for a planned move that waits for the completion. The default job has compiled most of the code. */
    public void adoptAwaitedJob(JobSpec realJob) {
        adoptJob(realJob, duration.dividedBy(AWAITED_DURATION_DIVISOR));
    }

    private void adoptJob(JobSpec realJob, Duration minDuration) {
        loop.executeTask(() -> {
            if (!hasRealJob && !stopped) {
                hasRealJob = true;
                job = SampleJobs.scaleDownJob(realJob);
                restartRuns(minDuration);
            }
        });
    }

    public void stop() {
        loop.executeTask(() -> {
            if (!stopped) {
                stopped = true;
                restartRuns(Duration.ZERO);
            }
        });
    }

    /** Completes with the number of processed records once the loop is no longer needed. Its owner completes it after an error. */
    public CompletableFuture<Long> getCompletion() {
        return completion;
    }

    /** Of the finished runs. Call it on the loop. */
    long getLookupAnswerCount() {
        return lookupAnswerCount;
    }

    public boolean isStopped() {
        return stopped;
    }

    private void restartRuns(Duration minDuration) {
        long nowNs = loop.getNanoTime();
        deadlineNs = nowNs + Math.max(minDuration.toNanos(), run == null ? 0 : deadlineNs - nowNs);
        if (run == null) {
            startNextRun();
        } else {
            run.finishRun();
        }
    }

    private void startNextRun() {
        lookupAnswerCount += run == null ? 0 : run.countLookupAnswers();
        run = null;
        long remainingNs = deadlineNs - loop.getNanoTime();
        if (!stopped && remainingNs > 0) {
            Deployment deployment = SampleJobs.createDeployment(
                    job, new Deployment.CommittedEpoch(0, 0, Watermarks.MIN, List.of(), List.of()));
            Environment environment = new Environment(loop, new InMemoryNetwork(loop, allocator));
            run = new WarmUpRun(
                    environment,
                    MAX_LOOKUP_COUNT - lookupAnswerCount,
                    createServices(environment, deployment),
                    deployment,
                    remainingNs,
                    runRecordCount -> {
                        recordCount += runRecordCount;
                        startNextRun();
                    });
        } else if (stopped || hasRealJob) {
            stopped = true;
            completion.complete(recordCount);
        }
    }

    private List<LoopServices> createServices(Environment environment, Deployment deployment) {
        SampleInput input = new SampleInput(job, loop.getRandom().nextLong(), loop.getCurrentTimeMs());
        SampleOutput output = new SampleOutput();
        environment
                .network()
                .listen(
                        SampleJobs.LOG_ADDRESS,
                        connection -> new SampleLog(loop, connection, allocator, input, output));
        long memberBytes = Math.min(memoryLimitBytes / deployment.members().size(), MAX_MEMBER_MEMORY_BYTES);
        return deployment.members().stream()
                .map(member -> {
                    ShuffleTransport transport = new ShuffleTransport(environment, member.address());
                    transport.start();
                    LogClient log = new LogClient(environment);
                    log.updateTopology(SampleJobs.createTopology());
                    return new LoopServices(
                            loop,
                            new MemberScheduler(loop),
                            transport,
                            log,
                            RELAY_POLICY,
                            MemoryAccount.createRoot(memberBytes));
                })
                .toList();
    }
}
