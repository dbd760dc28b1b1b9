package dev.gangway.worker.task;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.runtime.Address;
import dev.gangway.shuffle.Cells;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class SourceAssignmentTest {
    private static final List<Address> ADDRESSES = IntStream.range(0, 6)
            .mapToObj(port -> new Address("host", port + 1))
            .toList();

    /** Member 3 has no partition. */
    private static final int[] OWNERS = {0, 1, 1, 2, 4, 5, 0};

    @Test
    void eachRelayReadsThePartitionsOfConsecutiveMembers() {
        List<SourceAssignment> assignments = assignPartitions(3);
        List<SourceAssignment> readers = assignments.stream()
                .filter(assignment -> assignment.partitions().length > 0)
                .toList();

        assertThat(readers)
                .extracting(SourceAssignment::partitions)
                .containsExactly(new int[] {0, 1, 2, 3, 6}, new int[] {4, 5});
        assertThat(readers).extracting(SourceAssignment::ownerCount).containsExactly(3, 2);
    }

    @Test
    void memberOfAMeshReadsItsOwnPartitions() {
        assertThat(assignPartitions(1).get(1).partitions()).containsExactly(1, 2);
    }

    private static List<SourceAssignment> assignPartitions(int maxCellSize) {
        Cells cells = Cells.divideIntoCells(ADDRESSES, maxCellSize);
        return IntStream.range(0, ADDRESSES.size())
                .mapToObj(member -> SourceAssignment.assignPartitions(OWNERS, cells, member))
                .toList();
    }
}
