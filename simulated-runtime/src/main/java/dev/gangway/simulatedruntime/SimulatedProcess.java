package dev.gangway.simulatedruntime;

import dev.gangway.runtime.Disk;
import dev.gangway.runtime.Environment;
import java.util.ArrayDeque;
import java.util.SplittableRandom;

/** One run of a host's program. After it ends, none of its tasks, timers or callbacks runs. */
public final class SimulatedProcess {
    private static final long MAX_NANO_TIME_ORIGIN = 1L << 50;

    private final SimulatedHost host;
    private final EventQueue events;
    private final SplittableRandom random;
    private final ProcessNetwork network;
    private final ProcessDisk disk;
    private final long nanoTimeOrigin;
    /** Tasks that became due during a pause. While any remain, later tasks queue behind them. */
    private final ArrayDeque<Runnable> deferredTasks = new ArrayDeque<>();

    private boolean running = true;
    private boolean paused;
    private boolean closedConnections;

    SimulatedProcess(SimulatedHost host, EventQueue events, SimulatedNetwork sharedNetwork, SplittableRandom random) {
        this.host = host;
        this.events = events;
        this.random = random;
        nanoTimeOrigin = random.nextLong(MAX_NANO_TIME_ORIGIN);
        network = new ProcessNetwork(this, sharedNetwork);
        disk = new ProcessDisk(this, host.getDisk(), random.split());
    }

    /** Creates another event loop of this process. */
    public Environment createEnvironment() {
        return new Environment(new SimulatedEventLoop(this, random.split()), network);
    }

    public Disk getDisk() {
        return disk;
    }

    public SimulatedHost getHost() {
        return host;
    }

    /** False once this run has ended, even if the host has restarted. */
    public boolean isRunning() {
        return running;
    }

    /** Whether this run has ended while its host had power, so that its peers observed a close. */
    public boolean hasClosedConnections() {
        return closedConnections;
    }

    boolean isPaused() {
        return paused;
    }

    long getNanoTime() {
        return nanoTimeOrigin + events.getTimeNs();
    }

    /** Runs {@code task} after {@code delayNs}, later if the process is paused then, and never if it has ended. */
    void scheduleTask(long delayNs, Runnable task) {
        if (running) {
            events.scheduleAction(delayNs, () -> dispatchTask(task));
        }
    }

    void runProgram(SimulatedHost.Program program) {
        try {
            program.run(this);
        } catch (Exception error) {
            host.handleCrash(error);
        }
    }

    void pauseTasks() {
        paused = true;
    }

    void resumeTasks() {
        paused = false;
        events.scheduleAction(0, this::runDeferredTask);
    }

    void terminateProcess() {
        running = false;
        closedConnections = host.isPoweredOn();
        deferredTasks.clear();
        network.abortConnections();
        disk.abortOperations();
    }

    private void dispatchTask(Runnable task) {
        if (!running) {
            return;
        }
        if (paused || !deferredTasks.isEmpty()) {
            deferredTasks.add(task);
        } else {
            runTask(task);
        }
    }

    private void runDeferredTask() {
        if (!paused && !deferredTasks.isEmpty()) {
            runTask(deferredTasks.remove());
            events.scheduleAction(0, this::runDeferredTask);
        }
    }

    private void runTask(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException | AssertionError error) {
            host.handleCrash(error);
        }
    }

    /** An exception escaped a task on a host that has no crash listener. */
    static final class CrashException extends RuntimeException {
        private static final long serialVersionUID = 1L;

        CrashException(String hostName, Throwable cause) {
            super("host=" + hostName + " crashed: " + cause, cause);
        }
    }
}
