package dev.gangway.worker.task;

import dev.gangway.shuffle.Cells;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The input that one member reads. In a mesh those are the partitions of its own source tasks. A larger group has {@linkplain
 * Cells#findReader few readers}, which saves a hop and the other members' requests to the log. See journal/decisions/member-cost.md.
 *
 * @param partitions in ascending order
 * @param ownerCount the members whose source tasks have those partitions, and whose budgets the reader therefore gets
 */
record SourceAssignment(int[] partitions, int ownerCount) {
    static SourceAssignment assignPartitions(int[] partitionOwners, Cells cells, int memberIndex) {
        int[] partitions = IntStream.range(0, partitionOwners.length)
                .filter(partition -> cells.findReader(partitionOwners[partition]) == memberIndex)
                .toArray();
        return new SourceAssignment(partitions, (int) Arrays.stream(partitions)
                .map(partition -> partitionOwners[partition])
                .distinct()
                .count());
    }
}
