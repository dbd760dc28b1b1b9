package dev.gangway.coordinator.membership;

import dev.gangway.coordinator.clock.LeaderClock;
import dev.gangway.protocol.control.CoordinatorMessage;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;

/**
 * Finds out which workers are alive now. An idle worker sends few heartbeats, so the {@link FailureDetector} takes
 * seconds to notice that it has stopped, and a job would be admitted on its slots.
 */
final class WorkerProbes {
    /** Leaves time for a refusal within 2 s of the command's start. */
    private static final long BASE_TIMEOUT_MS = 500;

    /** On an overloaded host all answers are slow, so the timeout grows with the slowest one so far. */
    private static final int ROUND_TRIP_FACTOR = 4;

    private static final class Round {
        final long startNs;
        final long startMs;
        final long deadlineMs;
        final List<Session> unanswered;
        final Runnable onCompletion;
        long longestRoundTripMs;

        Round(LeaderClock clock, List<Session> workers, long timeoutMs, Runnable onCompletion) {
            startNs = clock.getNanoTime();
            startMs = clock.getTimeMs();
            deadlineMs = startMs + timeoutMs;
            unanswered = workers;
            this.onCompletion = onCompletion;
        }
    }

    private final LeaderClock clock;
    private final Consumer<List<Session>> lossListener;
    private final List<Round> rounds = new ArrayList<>();

    /** {@code lossListener} gets the idle workers that have not answered in time, and must mark them as lost. */
    WorkerProbes(LeaderClock clock, Consumer<List<Session>> lossListener) {
        this.clock = clock;
        this.lossListener = lossListener;
    }

    /** Runs {@code onCompletion} when each of {@code workers} has answered or is lost, and at the latest after {@code timeoutMs}. */
    void probeWorkers(Collection<? extends Session> workers, long timeoutMs, Runnable onCompletion) {
        Round round = new Round(clock, new ArrayList<>(workers), timeoutMs, onCompletion);
        round.unanswered.removeIf(worker -> !worker.isAlive());
        rounds.add(round);
        Session.sendProbe(round.unanswered, new CoordinatorMessage.Probe(round.startNs));
        completeRounds();
    }

    void handleReply(Session session, long probeTimeNs) {
        for (Round round : rounds) {
            if (probeTimeNs - round.startNs >= 0 && round.unanswered.remove(session)) {
                round.longestRoundTripMs = clock.getTimeMs() - round.startMs;
            }
        }
        completeRounds();
    }

    void removeSession(Session session) {
        rounds.forEach(round -> round.unanswered.remove(session));
    }

    /** A busy worker is left to the failure detector, because its loss restarts a job. Its slots admit nothing while it stays silent. */
    void checkTimeouts() {
        for (Round round : List.copyOf(rounds)) {
            if (clock.getTimeMs() - round.startMs >= BASE_TIMEOUT_MS + ROUND_TRIP_FACTOR * round.longestRoundTripMs) {
                lossListener.accept(round.unanswered.stream()
                        .filter(worker -> !worker.isBusy())
                        .toList());
            }
            round.unanswered.removeIf(worker -> !worker.isAlive());
            if (clock.getTimeMs() >= round.deadlineMs) {
                round.unanswered.forEach(worker -> worker.getLiveness().missedProbeMs = clock.getTimeMs());
                round.unanswered.clear();
            }
        }
        completeRounds();
    }

    private void completeRounds() {
        for (Round round : List.copyOf(rounds)) {
            if (round.unanswered.isEmpty() && rounds.remove(round)) {
                round.onCompletion.run();
            }
        }
    }
}
