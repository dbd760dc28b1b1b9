package dev.gangway.coordinator.membership;

import dev.gangway.coordinator.clock.LeaderClock;
import dev.gangway.protocol.control.CoordinatorMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Probes the other workers of a host on which one was lost, so that the restart deploys to no worker that is already
 * dead. Otherwise they would be lost one by one: the kernel closes the sockets of a killed process only after it has
 * freed its memory, and a worker that is idle or warming up has a longer silence timeout.
 *
 * <p>A verification ends when every worker has answered or closed its connection, or at a timeout. If none has answered
 * by then, all are lost. A host with a worker that is about to time out is probed early, so that both timeouts run at the same time.
 */
final class HostVerifier {
    /** Once a worker has answered, the host runs, and its busiest workers are not worth a longer stall. */
    private static final long PARTIAL_TIMEOUT_MS = 100;

    /** Hosts often fail together. The restart after a whole host has closed its connections waits this long for the closes of others. */
    private static final long MIN_HOST_LOSS_DURATION_NS = TimeUnit.MILLISECONDS.toNanos(5);

    private static final class Verification {
        final long startNs;
        final long startMs;
        final List<Session> unanswered;
        boolean answered;

        Verification(long startNs, long startMs, List<? extends Session> workers) {
            this.startNs = startNs;
            this.startMs = startMs;
            unanswered = new ArrayList<>(workers);
        }
    }

    private final LeaderClock clock;
    private final FailureDetector detector;
    private final Consumer<List<Session>> completionListener;
    private final Map<String, Verification> verificationsByHost = new TreeMap<>();

    private final Map<String, Long> earlyProbeTimesMs = new TreeMap<>();

    /** {@code completionListener} gets the lost workers, usually none, of each verification that ends. */
    HostVerifier(LeaderClock clock, FailureDetector detector, Consumer<List<Session>> completionListener) {
        this.clock = clock;
        this.detector = detector;
        this.completionListener = completionListener;
    }

    boolean isVerifying() {
        return !verificationsByHost.isEmpty();
    }

    boolean isVerifying(String host) {
        return verificationsByHost.containsKey(host);
    }

    /** Probes each of {@code suspectHosts} once while it stays suspect. {@code listWorkers} returns a host's live workers. */
    void probeEarly(List<String> suspectHosts, Function<String, List<? extends Session>> listWorkers) {
        earlyProbeTimesMs.keySet().retainAll(suspectHosts);
        for (String host : suspectHosts) {
            if (earlyProbeTimesMs.putIfAbsent(host, clock.getTimeMs()) == null) {
                Session.sendProbeUnlessPending(listWorkers.apply(host), clock.getNanoTime());
            }
        }
    }

    /** {@code workers} are the live ones of {@code host}, which is not being verified. */
    void verifyHost(String host, List<? extends Session> workers) {
        if (!workers.isEmpty()) {
            long earlyProbeMs = earlyProbeTimesMs.getOrDefault(host, clock.getTimeMs());
            boolean silent = workers.stream().allMatch(worker -> worker.getLiveness().lastReceivedMs < earlyProbeMs);
            Verification verification =
                    new Verification(clock.getNanoTime(), silent ? earlyProbeMs : clock.getTimeMs(), workers);
            verificationsByHost.put(host, verification);
            Session.sendProbe(workers, new CoordinatorMessage.Probe(verification.startNs));
        }
    }

    void handleReply(Session session, long probeTimeNs) {
        Verification verification = verificationsByHost.get(session.getHost());
        if (verification != null && probeTimeNs - verification.startNs >= 0) {
            verification.answered |= verification.unanswered.remove(session);
            completeIfDue(session.getHost(), verification);
        }
    }

    /** The caller has handled the end of {@code session}. */
    void removeSession(Session session) {
        Verification verification = verificationsByHost.get(session.getHost());
        if (verification != null) {
            verification.unanswered.remove(session);
            completeIfDue(session.getHost(), verification);
        }
    }

    void checkTimeouts() {
        new TreeMap<>(verificationsByHost).forEach(this::completeIfDue);
    }

    private void completeIfDue(String host, Verification verification) {
        long timeoutMs = verification.answered ? PARTIAL_TIMEOUT_MS : detector.getTimeoutMs(host) / 3;
        long remainingNs = verification.startNs + MIN_HOST_LOSS_DURATION_NS - clock.getNanoTime();
        if (verification.unanswered.isEmpty() && !verification.answered && remainingNs > 0) {
            clock.scheduleNs(remainingNs, this::checkTimeouts);
        } else if (verification.unanswered.isEmpty() || clock.getTimeMs() - verification.startMs >= timeoutMs) {
            verificationsByHost.remove(host);
            completionListener.accept(verification.answered ? List.of() : verification.unanswered);
        }
    }
}
