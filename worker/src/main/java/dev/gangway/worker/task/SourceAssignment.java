package dev.gangway.worker.task;

import dev.gangway.shuffle.Cells;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The input that one member reads. Every record passes its cell's relay, so the relay of the first round reads the
 * partitions of its whole cell. That saves a hop, and the other members' requests to the log. In a mesh each member is its
 * own relay. See journal/decisions/member-cost.md.
 *
 * @param partitions in ascending order
 * @param ownerCount the members whose source tasks have those partitions, and whose budgets the reader therefore gets
 */
record SourceAssignment(int[] partitions, int ownerCount) {
    static SourceAssignment assignPartitions(int[] partitionOwners, Cells cells, int memberIndex) {
        int[] partitions = IntStream.range(0, partitionOwners.length)
                .filter(partition -> cells.findRelay(SourceTask.ROUND, partitionOwners[partition]) == memberIndex)
                .toArray();
        return new SourceAssignment(partitions, (int) Arrays.stream(partitions)
                .map(partition -> partitionOwners[partition])
                .distinct()
                .count());
    }
}
