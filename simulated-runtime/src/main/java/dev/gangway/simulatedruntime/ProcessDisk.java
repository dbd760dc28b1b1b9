package dev.gangway.simulatedruntime;

import dev.gangway.runtime.Disk;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One process's access to its {@link SimulatedDisk}. An operation takes effect when it completes. Mutations in
 * different directories, and all reads, complete in any order.
 */
final class ProcessDisk implements Disk {
    private final SimulatedProcess process;
    private final SimulatedDisk device;
    private final RandomGenerator random;
    /** The first mutation of each queue is in progress. No queue is empty. */
    private final Map<String, ArrayDeque<Mutation>> mutationsByDirectory = new LinkedHashMap<>();

    private interface Effect {
        void applyTo(SimulatedFileSystem fileSystem) throws IOException;
    }

    private record Mutation(boolean durable, Effect effect, Callback callback) {}

    ProcessDisk(SimulatedProcess process, SimulatedDisk device, RandomGenerator random) {
        this.process = process;
        this.device = device;
        this.random = random;
    }

    @Override
    public List<String> listDirectory(String directory) {
        return device.getFileSystem().listDirectory(directory);
    }

    @Override
    public long getFileSize(String path) throws IOException {
        return device.getFileSystem().getFile(path).getSize();
    }

    @Override
    public ByteBuf readBlocking(String path, long position, int length) throws IOException {
        SimulatedFile file = device.getFileSystem().getFile(path);
        int start = (int) Math.min(position, file.getSize());
        return Unpooled.wrappedBuffer(file.readBytes(start, Math.min(length, file.getSize() - start)));
    }

    @Override
    public void readFile(String path, long position, int length, ReadCallback callback) {
        readRanges(path, new long[] {position}, new int[] {length}, callback);
    }

    @Override
    public void readRanges(String path, long[] positions, int[] lengths, ReadCallback callback) {
        scheduleCompletion(device.sampleLatencyNs(false), () -> {
            if (device.getReadFault() == SimulatedDisk.ReadFault.HANG) {
                device.deferOperation(() -> readRanges(path, positions, lengths, callback));
                return;
            } else if (device.getReadFault() == SimulatedDisk.ReadFault.ERROR) {
                callback.onError(new IOException(path + ": Input/output error"));
                return;
            }
            ByteBuf data = Unpooled.buffer(Arrays.stream(lengths).sum());
            try {
                device.checkOperation(path, 0);
                for (int rangeIndex = 0; rangeIndex < positions.length; rangeIndex++) {
                    data.writeBytes(
                            device.getFileSystem().readExactly(path, positions[rangeIndex], lengths[rangeIndex]));
                }
            } catch (IOException error) {
                callback.onError(error);
                return;
            }
            callback.onData(data);
        });
    }

    @Override
    public void writeFile(String path, long position, ByteBuf data, Callback callback) {
        byte[] bytes = consumeBuffer(data);
        submitMutation(path, false, callback, fileSystem -> {
            SimulatedFile file = fileSystem.getOrCreateFile(path);
            try {
                device.checkOperation(path, position + bytes.length - file.getSize());
            } catch (IOException error) {
                long writtenBytes = Math.min(random.nextInt(bytes.length + 1), device.getFreeBytes());
                fileSystem.changeFile(
                        file,
                        changed -> changed.writeBytes(
                                Math.toIntExact(position), Arrays.copyOf(bytes, (int) writtenBytes)));
                throw error;
            }
            fileSystem.changeFile(file, changed -> changed.writeBytes(Math.toIntExact(position), bytes));
        });
    }

    @Override
    public void syncFile(String path, Callback callback) {
        submitMutation(path, true, callback, fileSystem -> {
            SimulatedFile file = fileSystem.getFile(path);
            try {
                device.checkSync(path);
            } catch (IOException error) {
                file.failSync();
                throw error;
            }
            file.syncContent();
        });
    }

    @Override
    public void truncateFile(String path, long size, Callback callback) {
        submitDurableMutation(
                path,
                0,
                callback,
                fileSystem -> fileSystem.changeFile(
                        fileSystem.getFile(path), file -> file.truncateContent(Math.toIntExact(size))));
    }

    @Override
    public void replaceFile(String path, ByteBuf data, Callback callback) {
        byte[] bytes = consumeBuffer(data);
        submitDurableMutation(
                path,
                bytes.length,
                callback,
                fileSystem -> fileSystem.putFile(path, SimulatedFile.createDurable(bytes)));
    }

    @Override
    public void moveFile(String source, String target, Callback callback) {
        submitDurableMutation(target, 0, callback, fileSystem -> {
            SimulatedFile file = fileSystem.getFile(source);
            fileSystem.deletePath(source);
            fileSystem.putFile(target, file);
        });
    }

    @Override
    public void deletePath(String path, Callback callback) {
        submitDurableMutation(path, 0, callback, fileSystem -> fileSystem.deletePath(path));
    }

    @Override
    public long getFreeBytes() {
        return device.getFreeBytes();
    }

    @Override
    public long getTotalBytes() {
        return device.getTotalBytes();
    }

    /** The process has ended. Each mutation in progress may still take effect, without a callback. */
    void abortOperations() {
        for (ArrayDeque<Mutation> mutations : mutationsByDirectory.values()) {
            if (!device.isHung() && random.nextBoolean()) {
                applyMutation(mutations.element());
            }
        }
        mutationsByDirectory.clear();
    }

    private void submitDurableMutation(String path, long additionalBytes, Callback callback, Effect effect) {
        submitMutation(path, true, callback, fileSystem -> {
            device.checkOperation(path, additionalBytes);
            effect.applyTo(fileSystem);
        });
    }

    private void submitMutation(String path, boolean durable, Callback callback, Effect effect) {
        String directory = SimulatedFileSystem.getParent(path);
        ArrayDeque<Mutation> mutations = mutationsByDirectory.computeIfAbsent(directory, key -> new ArrayDeque<>());
        mutations.add(new Mutation(durable, effect, callback));
        if (mutations.size() == 1) {
            startMutation(directory, mutations);
        }
    }

    private void startMutation(String directory, ArrayDeque<Mutation> mutations) {
        scheduleCompletion(device.sampleLatencyNs(mutations.element().durable()), () -> {
            Mutation mutation = mutations.remove();
            IOException error = applyMutation(mutation);
            if (mutations.isEmpty()) {
                mutationsByDirectory.remove(directory);
            } else {
                startMutation(directory, mutations);
            }
            mutation.callback().onComplete(error);
        });
    }

    private @Nullable IOException applyMutation(Mutation mutation) {
        try {
            mutation.effect().applyTo(device.getFileSystem());
            return null;
        } catch (IOException error) {
            return error;
        }
    }

    private void scheduleCompletion(long latencyNs, Runnable completion) {
        process.scheduleTask(latencyNs, () -> {
            if (device.isHung()) {
                device.deferOperation(() -> scheduleCompletion(device.sampleLatencyNs(false), completion));
            } else {
                completion.run();
            }
        });
    }

    private static byte[] consumeBuffer(ByteBuf buffer) {
        byte[] bytes = ByteBufUtil.getBytes(buffer);
        buffer.release();
        return bytes;
    }
}
