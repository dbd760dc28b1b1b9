package dev.gangway.simulatedruntime;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A host's storage device and page cache, with its faults. It outlives the host's processes. */
public final class SimulatedDisk {
    private static final Latency DEFAULT_LATENCY = new Latency(20_000, 200_000);
    /** A durable operation takes this many times as long as a read or a write. */
    private static final int DURABLE_LATENCY_FACTOR = 10;

    private final RandomGenerator random;
    private final List<Runnable> hungOperations = new ArrayList<>();
    private SimulatedFileSystem fileSystem = new SimulatedFileSystem();
    private Latency latency = DEFAULT_LATENCY;
    private long totalBytes = 64L << 30;
    private double failureProbability;
    private long errorCount;
    private @Nullable Pattern failingSyncPattern;
    private boolean hung;
    private boolean full;
    private ReadFault readFault = ReadFault.NONE;

    /** Affects only asynchronous reads. */
    public enum ReadFault {
        NONE,
        ERROR,
        HANG
    }

    /** The content of a disk at one instant. */
    public static final class Snapshot {
        private final SimulatedFileSystem fileSystem;

        private Snapshot(SimulatedFileSystem fileSystem) {
            this.fileSystem = fileSystem;
        }
    }

    SimulatedDisk(RandomGenerator random) {
        this.random = random;
    }

    /** Sets the latency of reads and writes, by default 20 to 200 microseconds. A sync takes 10 times as long. */
    public void setLatency(Duration minimum, Duration maximum) {
        latency = new Latency(minimum, maximum);
    }

    /** While the disk is hung, no asynchronous operation completes. */
    public void setHung(boolean hung) {
        this.hung = hung;
        if (!hung) {
            hungOperations.forEach(Runnable::run);
            hungOperations.clear();
        }
    }

    /** {@link #clearFaults} resumes the hung reads. */
    public void setReadFault(ReadFault readFault) {
        this.readFault = readFault;
    }

    ReadFault getReadFault() {
        return readFault;
    }

    /** While the disk is full, it has no free bytes, as if another program had used them. */
    public void setFull(boolean full) {
        this.full = full;
    }

    /** Sets the capacity, by default 64 GiB. */
    public void setTotalBytes(long totalBytes) {
        this.totalBytes = totalBytes;
    }

    /** Each asynchronous operation fails with this probability. A failed write stores a prefix of its data, and a failed sync is like that of {@link #failNextSync}. */
    public void setFailureProbability(double probability) {
        failureProbability = probability;
    }

    /** Ends slowness, hanging, fullness and failures. */
    public void clearFaults() {
        latency = DEFAULT_LATENCY;
        failureProbability = 0;
        failingSyncPattern = null;
        full = false;
        readFault = ReadFault.NONE;
        setHung(false);
    }

    /** Inverts one random byte of the file, unless it is empty. */
    public void corruptFile(String path) {
        int size = getFile(path).getSize();
        if (size > 0) {
            corruptFile(path, random.nextInt(size));
        }
    }

    public void corruptFile(String path, int position) {
        getFile(path).invertByte(position);
    }

    /** Overwrites a range of the file with zeros, up to its end. */
    public void zeroRange(String path, int position, int length) {
        getFile(path).zeroRange(position, length);
    }

    /** Durably deletes a file, or a directory with its content, at once. */
    public void deletePath(String path) {
        fileSystem.deletePath(path);
    }

    /**
     * The next sync of a file whose path matches {@code regex} fails. As in Linux, the unsynced writes stay readable, and no
     * later sync stores them.
     */
    public void failNextSync(String regex) {
        failingSyncPattern = Pattern.compile(regex);
    }

    /** Throws if the sync of {@code path} is chosen to fail. */
    void checkSync(String path) throws IOException {
        if (failingSyncPattern != null && failingSyncPattern.matcher(path).matches()) {
            failingSyncPattern = null;
            throw recordError(path + ": Input/output error");
        }
        checkOperation(path, 0);
    }

    /** Deletes everything. Stop the host's process first. */
    public void eraseFiles() {
        fileSystem = new SimulatedFileSystem();
    }

    public Snapshot takeSnapshot() {
        return new Snapshot(fileSystem.createCopy());
    }

    /** Replaces the content with that of {@code snapshot}. Stop the host's process first. */
    public void restoreSnapshot(Snapshot snapshot) {
        fileSystem = snapshot.fileSystem.createCopy();
    }

    /** The paths of all files, sorted. */
    public List<String> listFiles() {
        return fileSystem.listFiles();
    }

    /** The content that a process would read. */
    public byte[] readFile(String path) {
        SimulatedFile file = getFile(path);
        return file.readBytes(0, file.getSize());
    }

    /** Durably creates or replaces a file, at once. */
    public void writeFile(String path, byte[] content) {
        fileSystem.putFile(path, SimulatedFile.createDurable(content));
    }

    public long getUsedBytes() {
        return fileSystem.getUsedBytes();
    }

    long getTotalBytes() {
        return totalBytes;
    }

    long getFreeBytes() {
        return full ? 0 : Math.max(0, totalBytes - getUsedBytes());
    }

    SimulatedFileSystem getFileSystem() {
        return fileSystem;
    }

    long sampleLatencyNs(boolean durable) {
        return latency.sampleNs(random) * (durable ? DURABLE_LATENCY_FACTOR : 1);
    }

    public boolean isHung() {
        return hung;
    }

    /** Runs {@code action} when the disk stops hanging. */
    void deferOperation(Runnable action) {
        hungOperations.add(action);
    }

    /** Throws if the operation is chosen to fail, or if fewer than {@code additionalBytes} are free. */
    void checkOperation(String path, long additionalBytes) throws IOException {
        if (failureProbability > 0 && random.nextDouble() < failureProbability) {
            throw recordError(path + ": Input/output error");
        }
        if (additionalBytes > 0 && additionalBytes > getFreeBytes()) {
            throw recordError(path + ": No space left on device");
        }
    }

    private IOException recordError(String message) {
        errorCount++;
        return new IOException(message);
    }

    /** The number of operations that {@link #checkSync} and {@link #checkOperation} have failed. */
    public long getErrorCount() {
        return errorCount;
    }

    void losePageCache() {
        fileSystem.losePageCache(random);
    }

    private SimulatedFile getFile(String path) {
        try {
            return fileSystem.getFile(path);
        } catch (NoSuchFileException error) {
            throw new UncheckedIOException(error);
        }
    }
}
