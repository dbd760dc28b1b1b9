package dev.gangway.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.runtime.Address;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
        assertThat(Cells.divideIntoCells(createAddresses(9, 9), 4).listCellMembers(4))
                .containsExactly(3, 4, 5);
        assertThat(Cells.divideIntoCells(createAddresses(10, 2), 5).listCellMembers(4))
                .containsExactly(4, 5, 6, 7);
    }

    @Test
    void givesEachRoundAndEachShiftItsOwnRelay() {
        Cells cells = Cells.divideIntoCells(createAddresses(9, 1), 3);

        assertThat(IntStream.range(0, 3).map(round -> cells.findRelay(round, 4)))
                .containsExactlyInAnyOrder(3, 4, 5);
        assertThat(cells.shiftRelays(5).listRelays(0)).isEqualTo(cells.listRelays(2));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 150})
    void keepsMostRelaysWhenTheFirstMemberIsLost(int membersPerHost) {
        List<Address> addresses = createAddresses(150, membersPerHost);
        List<Address> relays = listRelayAddresses(addresses);

        assertThat(listRelayAddresses(addresses.subList(1, 150)))
                .filteredOn(relays::contains)
                .hasSizeGreaterThanOrEqualTo(9);
    }

    @ParameterizedTest
    @CsvSource({"16, 16", "17, 11", "25, 15", "49, 14", "150, 12", "500, 22"})
    void hasAboutTwelveReadersOrOneForEachCell(int memberCount, int readerCount) {
        Cells cells = Cells.chooseCells(createAddresses(memberCount, 1));

        assertThat(IntStream.range(0, memberCount).map(cells::findReader).distinct())
                .hasSize(readerCount)
                .contains(IntStream.of(cells.listRelays(0)).boxed().toArray(Integer[]::new));
    }

    private static List<Address> listRelayAddresses(List<Address> addresses) {
        return IntStream.of(Cells.chooseCells(addresses).listRelays(0))
                .mapToObj(addresses::get)
                .toList();
    }

    private static List<Address> createAddresses(int memberCount, int membersPerHost) {
        return IntStream.range(0, memberCount)
                .mapToObj(member -> new Address("host-" + member / membersPerHost, 7000 + member))
                .toList();
    }
}
