package dev.gangway.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.runtime.Address;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class CellsTest {
    @Test
    void keepsEachHostInOneCell() {
        Cells cells = Cells.chooseCells(createAddresses(150, 10));

        assertThat(cells.listRelays(0)).hasSize(15);
        assertThat(cells.listCellMembers(25))
                .containsExactly(IntStream.range(20, 30).toArray());
    }

    @Test
    void splitsALargeHostEvenlyAndMergesSmallHosts() {
        assertThat(Cells.divideIntoCells(createAddresses(9, 9), 4).listRelays(0))
                .containsExactly(0, 3, 6);
        assertThat(Cells.divideIntoCells(createAddresses(10, 2), 5).listRelays(0))
                .containsExactly(0, 4, 8);
    }

    @Test
    void givesEachRoundItsOwnRelays() {
        assertThat(Cells.divideIntoCells(createAddresses(5, 1), 2).listRelays(1))
                .containsExactly(1, 3, 4);
    }

    @Test
    void shiftsTheRelaysWithinTheirCells() {
        assertThat(Cells.divideIntoCells(createAddresses(7, 1), 3)
                        .shiftRelays(5)
                        .listRelays(0))
                .containsExactly(2, 5, 6);
    }

    private static List<Address> createAddresses(int memberCount, int membersPerHost) {
        return IntStream.range(0, memberCount)
                .mapToObj(member -> new Address("host-" + member / membersPerHost, 7000 + member))
                .toList();
    }
}
