package dev.gangway.simulatedruntime;

import java.io.EOFException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Files and directories by relative path. The root directory is the empty string. */
final class SimulatedFileSystem {
    private final NavigableMap<String, SimulatedFile> files = new TreeMap<>();
    private final NavigableSet<String> directories = new TreeSet<>();
    private long usedBytes;

    static String getParent(String path) {
        return path.substring(0, Math.max(0, path.lastIndexOf('/')));
    }

    List<String> listFiles() {
        return List.copyOf(files.keySet());
    }

    List<String> listDirectory(String directory) {
        String parent = directory.equals(".") ? "" : directory;
        return Stream.concat(files.keySet().stream(), directories.stream())
                .filter(path -> getParent(path).equals(parent))
                .map(path -> path.substring(path.lastIndexOf('/') + 1))
                .sorted()
                .toList();
    }

    SimulatedFile getFile(String path) throws NoSuchFileException {
        SimulatedFile file = files.get(path);
        if (file == null) {
            throw new NoSuchFileException(path);
        }
        return file;
    }

    SimulatedFile getOrCreateFile(String path) {
        SimulatedFile file = files.get(path);
        if (file == null) {
            file = new SimulatedFile();
            putFile(path, file);
        }
        return file;
    }

    byte[] readExactly(String path, long position, int length) throws IOException {
        SimulatedFile file = getFile(path);
        if (position + length > file.getSize()) {
            throw new EOFException(
                    "path=" + path + " position=" + position + " length=" + length + " size=" + file.getSize());
        }
        return file.readBytes((int) position, length);
    }

    void putFile(String path, SimulatedFile file) {
        createParents(path);
        SimulatedFile replaced = files.put(path, file);
        usedBytes += file.getSize() - (replaced == null ? 0 : replaced.getSize());
    }

    void deletePath(String path) {
        // '0' is the character after '/'.
        for (NavigableMap<String, SimulatedFile> deleted :
                List.of(files.subMap(path, true, path, true), files.subMap(path + "/", true, path + "0", false))) {
            usedBytes -=
                    deleted.values().stream().mapToLong(SimulatedFile::getSize).sum();
            deleted.clear();
        }
        directories.remove(path);
        directories.subSet(path + "/", path + "0").clear();
    }

    long getUsedBytes() {
        return usedBytes;
    }

    /** Applies a change that may alter the size of {@code file}. */
    void changeFile(SimulatedFile file, Consumer<SimulatedFile> change) {
        usedBytes -= file.getSize();
        change.accept(file);
        usedBytes += file.getSize();
    }

    private void recountUsedBytes() {
        usedBytes = files.values().stream().mapToLong(SimulatedFile::getSize).sum();
    }

    void losePageCache(RandomGenerator random) {
        files.values().removeIf(file -> !file.losePageCache(random));
        recountUsedBytes();
    }

    /** The copy holds the visible content, all of it durable. */
    SimulatedFileSystem createCopy() {
        SimulatedFileSystem copy = new SimulatedFileSystem();
        copy.directories.addAll(directories);
        files.forEach(
                (path, file) -> copy.files.put(path, SimulatedFile.createDurable(file.readBytes(0, file.getSize()))));
        copy.usedBytes = usedBytes;
        return copy;
    }

    private void createParents(String path) {
        for (String parent = getParent(path); !parent.isEmpty(); parent = getParent(parent)) {
            directories.add(parent);
        }
    }
}
