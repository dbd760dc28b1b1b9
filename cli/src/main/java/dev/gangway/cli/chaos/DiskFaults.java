package dev.gangway.cli.chaos;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;

/** Damages the data directories of nodes that are not running. */
final class DiskFaults {
    /** A log node's {@code log} and a coordinator's Raft segments. */
    private static final Pattern SEGMENT_NAME = Pattern.compile("log(_.*)?");

    private static final int MAX_TORN_BYTES = 4096;
    private static final int SCAN_BLOCK_BYTES = 1 << 16;

    private final Random random;
    private final Path backupRoot;
    /** Damage that nobody reads may last for minutes, so a sealed segment is damaged on one replica at most. */
    private final Set<Path> damagedSealedSegments = new HashSet<>();

    DiskFaults(long seed, Path backupRoot) throws IOException {
        random = new Random(seed);
        this.backupRoot = Files.createDirectories(backupRoot);
    }

    /** Takes the first backup of {@code dataDirectory}, whose node must be paused. */
    void createBackup(Path dataDirectory) throws IOException {
        Path backup = backupRoot.resolve(dataDirectory.getFileName());
        try (Stream<Path> paths = Files.walk(dataDirectory)) {
            for (Path path : paths.toList()) {
                Files.copy(path, backup.resolve(dataDirectory.relativize(path)), StandardCopyOption.COPY_ATTRIBUTES);
            }
        }
    }

    /** Returns what was damaged, if {@code kind} does not say it. */
    String applyFault(PlannedFault.Kind kind, Path dataDirectory) throws IOException {
        switch (kind) {
            case PAUSE, KILL -> {}
            case EMPTY_DATA -> FileUtils.deleteFully(dataDirectory);
            case OLDER_DATA -> swapWithBackup(dataDirectory);
            case CORRUPT_SEGMENT, TORN_SEGMENT -> {
                return damageSegment(kind, dataDirectory);
            }
        }
        return "";
    }

    private void swapWithBackup(Path dataDirectory) throws IOException {
        Path backup = backupRoot.resolve(dataDirectory.getFileName());
        Path newerDirectory = Files.move(dataDirectory, backupRoot.resolve("newer"));
        Files.move(backup, dataDirectory);
        Files.move(newerDirectory, backup);
    }

    private String damageSegment(PlannedFault.Kind kind, Path dataDirectory) throws IOException {
        List<Path> segments = listSegments(dataDirectory);
        if (segments.isEmpty()) {
            return " (it has no segment)";
        }
        Path segment = segments.get(random.nextInt(segments.size()));
        if (Files.exists(dataDirectory.resolve(segment).resolveSibling("index"))) {
            damagedSealedSegments.add(segment);
        }
        try (RandomAccessFile file =
                new RandomAccessFile(dataDirectory.resolve(segment).toFile(), "rw")) {
            long dataBytes = Math.max(1, measureDataBytes(file));
            long position;
            if (kind == PlannedFault.Kind.TORN_SEGMENT) {
                position = dataBytes - 1 - random.nextLong(Math.min(dataBytes, MAX_TORN_BYTES));
                file.setLength(position);
            } else {
                position = random.nextLong(dataBytes);
                file.seek(position);
                int value = file.read();
                file.seek(position);
                file.write(value ^ random.nextInt(1, 256));
            }
            return " (" + segment + " at byte " + position + ")";
        }
    }

    /** Relative to {@code dataDirectory}, so the replicas of a log segment have the same path. */
    private List<Path> listSegments(Path dataDirectory) throws IOException {
        try (Stream<Path> paths = Files.walk(dataDirectory)) {
            return paths.filter(path ->
                            SEGMENT_NAME.matcher(path.getFileName().toString()).matches())
                    .filter(path -> path.toFile().length() > 0)
                    .map(dataDirectory::relativize)
                    .filter(path -> !damagedSealedSegments.contains(path))
                    .sorted()
                    .toList();
        }
    }

    /** The file's size without the zeros of preallocated space. */
    private static long measureDataBytes(RandomAccessFile file) throws IOException {
        for (long end = file.length(); end > 0; end -= SCAN_BLOCK_BYTES) {
            byte[] block = new byte[(int) Math.min(end, SCAN_BLOCK_BYTES)];
            file.seek(end - block.length);
            file.readFully(block);
            for (int length = block.length; length > 0; length--) {
                if (block[length - 1] != 0) {
                    return end - block.length + length;
                }
            }
        }
        return 0;
    }
}
