package dev.gangway.simulatedruntime;

import dev.gangway.runtime.ProcessUsage;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A machine with a disk and a wall clock that runs at most one process at a time. Every fault method is idempotent,
 * so a fault schedule need not track the host's state.
 */
public final class SimulatedHost {
    private final String name;
    private final EventQueue events;
    private final SimulatedNetwork network;
    private final SplittableRandom random;
    private final SimulatedDisk disk;
    private @Nullable ProcessUsage usage;
    private @Nullable Program program;
    private @Nullable SimulatedProcess process;
    private @Nullable Consumer<Throwable> crashListener;
    private boolean poweredOn = true;
    private boolean keepsUptime;
    private long networkNamespaceId = 1;
    private long bootTimeNs;
    private long powerLossTimeNs;
    private long clockOffsetMs;
    private long receivedBytes;

    /** The main method of a process. It runs again on every restart, and must keep no state between runs. */
    @FunctionalInterface
    public interface Program {
        void run(SimulatedProcess process) throws Exception;
    }

    SimulatedHost(String name, EventQueue events, SimulatedNetwork network, SplittableRandom random) {
        this.name = name;
        this.events = events;
        this.network = network;
        this.random = random;
        disk = new SimulatedDisk(random.split());
    }

    long getUptimeMs() {
        return TimeUnit.NANOSECONDS.toMillis(events.getTimeNs() - bootTimeNs);
    }

    long getNetworkNamespaceId() {
        return networkNamespaceId;
    }

    /** For how long the host has had no power; 0 if it has power. */
    public long getDowntimeMs() {
        return poweredOn ? 0 : TimeUnit.NANOSECONDS.toMillis(events.getTimeNs() - powerLossTimeNs);
    }

    void addReceivedBytes(int byteCount) {
        receivedBytes += byteCount;
    }

    /** The size of all frames that the host's processes have received. */
    public long getReceivedBytes() {
        return receivedBytes;
    }

    public String getName() {
        return name;
    }

    /** The device, for fault injection. A process accesses it through {@link SimulatedProcess#getDisk}. */
    public SimulatedDisk getDisk() {
        return disk;
    }

    /** Kills the running process, if any, powers the host on, and runs {@code program} before returning. */
    public SimulatedProcess start(Program program) {
        killProcess();
        this.program = program;
        bootTimeNs = poweredOn || keepsUptime ? bootTimeNs : events.getTimeNs();
        keepsUptime = false;
        poweredOn = true;
        network.retransmitBlockedFrames();
        SimulatedProcess startedProcess = new SimulatedProcess(this, events, network, random.split());
        process = startedProcess;
        startedProcess.runProgram(program);
        return startedProcess;
    }

    /** Starts a process without a program, for a caller that wires it up itself. */
    public SimulatedProcess start() {
        return start(startedProcess -> {});
    }

    /** Starts the most recent program again. */
    public SimulatedProcess restartProcess() {
        if (program == null) {
            throw new IllegalStateException("host=" + name + " has never been started");
        }
        return start(program);
    }

    /** SIGKILL: peers observe a close, and unsynced writes stay in the page cache. */
    public void killProcess() {
        if (process != null) {
            process.terminateProcess();
            process = null;
        }
    }

    /** Peers observe only silence until the host is started again. Unsynced writes are dropped, torn or kept. */
    public void cutPower() {
        powerLossTimeNs = poweredOn ? events.getTimeNs() : powerLossTimeNs;
        poweredOn = false;
        killProcess();
        disk.losePageCache();
    }

    /** Like {@link #cutPower} for a container: the next process has a new network namespace, and the uptime continues. */
    public void deleteNetworkNamespace() {
        cutPower();
        keepsUptime = true;
        networkNamespaceId++;
    }

    /** SIGSTOP: connections stay open and the clocks continue. */
    public void pauseProcess() {
        if (process != null) {
            process.pauseTasks();
        }
    }

    public void resumeProcess() {
        if (process != null) {
            process.resumeTasks();
        }
    }

    /** Whether a process exists, paused or not. */
    /** What {@link dev.gangway.runtime.EventLoop#readProcessUsage} returns. It slows nothing. */
    public void setUsage(ProcessUsage usage) {
        this.usage = usage;
    }

    @Nullable
    ProcessUsage getUsage() {
        return usage;
    }

    public boolean isRunning() {
        return process != null;
    }

    public boolean isPaused() {
        return process != null && process.isPaused();
    }

    public boolean isPoweredOn() {
        return poweredOn;
    }

    /** Sets the difference between this host's wall clock and the true time. The monotonic clock is unaffected. */
    public void setClockOffset(Duration offset) {
        clockOffsetMs = offset.toMillis();
    }

    /**
     * An exception that escapes a task ends the process. By default it also fails the simulation; with a listener,
     * the simulation continues unless the listener throws.
     */
    public void setCrashListener(@Nullable Consumer<Throwable> listener) {
        crashListener = listener;
    }

    long getCurrentTimeMs() {
        return events.getCurrentTimeMs() + clockOffsetMs;
    }

    void handleCrash(Throwable error) {
        killProcess();
        if (crashListener == null) {
            throw new SimulatedProcess.CrashException(name, error);
        }
        crashListener.accept(error);
    }

    @Override
    public String toString() {
        return name;
    }
}
