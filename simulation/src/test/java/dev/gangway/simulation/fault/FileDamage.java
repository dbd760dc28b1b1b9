package dev.gangway.simulation.fault;

import dev.gangway.simulatedruntime.SimulatedDisk;
import dev.gangway.simulation.scenario.Choices;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The ways in which one file of a stopped node is damaged. */
enum FileDamage {
    INVERTED_BYTE,
    ZEROED_BLOCK,
    TRUNCATED,
    DELETED,
    /** Deletes the file's directory, which is a whole segment for most files. */
    DELETED_DIRECTORY;

    private static final Logger LOG = LoggerFactory.getLogger(FileDamage.class);
    private static final int BLOCK_BYTES = 4096;

    /** Damages one of {@code paths}, unless there is none. */
    static void damageRandomFile(SimulatedDisk disk, List<String> paths, RandomGenerator random) {
        if (!paths.isEmpty()) {
            Choices.chooseElement(random, List.of(values()))
                    .damageFile(disk, Choices.chooseElement(random, paths), random);
        }
    }

    private void damageFile(SimulatedDisk disk, String path, RandomGenerator random) {
        byte[] content = disk.readFile(path);
        int position = random.nextInt(Math.max(1, content.length));
        LOG.info("Damaging path={} of size={} with {} at position={}", path, content.length, this, position);
        switch (this) {
            case INVERTED_BYTE -> disk.corruptFile(path, position);
            case ZEROED_BLOCK -> {
                int blockStart = position - position % BLOCK_BYTES;
                Arrays.fill(content, blockStart, Math.min(content.length, blockStart + BLOCK_BYTES), (byte) 0);
                disk.writeFile(path, content);
            }
            case TRUNCATED -> disk.writeFile(path, Arrays.copyOf(content, position));
            case DELETED -> disk.deletePath(path);
            case DELETED_DIRECTORY -> disk.deletePath(path.replaceFirst("/[^/]*$", ""));
        }
    }
}
