package dev.gangway.worker.task;

import dev.gangway.runtime.Address;
import dev.gangway.shuffle.Cells;
import dev.gangway.worker.log.PartitionWriter;
import java.util.List;
import java.util.Properties;
import org.jspecify.annotations.Nullable;

/**
 * Switches that make the engine worse on purpose, to measure what a mechanism gains. They are system properties, must
 * be equal on all workers, change no row, and are for benchmarks only.
 *
 * @param combineCounts {@code gangway.combineCounts=false} sends a hot key's events one by one (journal/hot-keys.md)
 * @param maxCellSize {@code gangway.maxCellSize} overrides the routing; 0 lets the engine choose, and 1 is
 *     a mesh (journal/shuffle-routing.md)
 * @param slowKeyGroup {@code gangway.slowKeyGroup=STAGE_ID:KEY_GROUP:WORK_PER_SECOND} (journal/hot-keys.md)
 * @param maxRangeBytes has no property; the simulation lowers it, so that its few rows are split too
 */
public record Experiments(
        boolean combineCounts, int maxCellSize, @Nullable SlowKeyGroup slowKeyGroup, int maxRangeBytes) {
    public static final Experiments NONE = new Experiments(true, 0, null, PartitionWriter.MAX_RANGE_BYTES);

    /** Limits one window key group to {@code workPerSecond} entries or rows. */
    public record SlowKeyGroup(int stageId, int keyGroup, long workPerSecond) {}

    public static Experiments parseProperties(Properties properties) {
        SlowKeyGroup slowKeyGroup = null;
        String text = properties.getProperty("gangway.slowKeyGroup");
        if (text != null) {
            String[] fields = text.split(":", 3);
            slowKeyGroup = new SlowKeyGroup(
                    Integer.parseInt(fields[0]), Integer.parseInt(fields[1]), Long.parseLong(fields[2]));
        }
        return new Experiments(
                Boolean.parseBoolean(properties.getProperty("gangway.combineCounts", "true")),
                Integer.parseInt(properties.getProperty("gangway.maxCellSize", "0")),
                slowKeyGroup,
                NONE.maxRangeBytes);
    }

    public Experiments replaceMaxRangeBytes(int newMaxRangeBytes) {
        return new Experiments(combineCounts, maxCellSize, slowKeyGroup, newMaxRangeBytes);
    }

    Cells chooseCells(List<Address> addresses) {
        return maxCellSize == 0 ? Cells.chooseCells(addresses) : Cells.divideIntoCells(addresses, maxCellSize);
    }
}
