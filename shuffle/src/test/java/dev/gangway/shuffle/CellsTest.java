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
        Cells largeHost = Cells.divideIntoCells(createAddresses(9, 9), 4);
        assertThat(IntStream.range(0, 9).mapToObj(largeHost::listCellMembers)).allMatch(members -> members.length == 3);
        Cells smallHosts = Cells.divideIntoCells(createAddresses(12, 2), 5);
        for (int member = 0; member < 12; member++) {
            assertThat(smallHosts.listCellMembers(member)).hasSize(4).contains(member, member ^ 1);
        }
    }

    @Test
    void givesEachRoundAndEachShiftItsOwnRelays() {
        Cells cells = Cells.divideIntoCells(createAddresses(9, 1), 3);
        assertThat(IntStream.range(0, 3)
                        .map(round -> cells.findRelay(round, 4))
                        .sorted()
                        .toArray())
                .isEqualTo(cells.listCellMembers(4));

        Cells large = Cells.chooseCells(createAddresses(150, 1));
        assertThat(IntStream.rangeClosed(1, 3)
                        .mapToObj(large::shiftRelays)
                        .flatMapToInt(shifted -> IntStream.concat(
                                IntStream.of(shifted.listRelays(0)), IntStream.of(shifted.listRelays(1)))))
                .doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @CsvSource({"150, 1", "150, 150", "48, 1", "48, 48"})
    void keepsAllReadersAndRelaysWhenAnyOtherMemberIsLost(int memberCount, int membersPerHost) {
        List<Address> addresses = createAddresses(memberCount, membersPerHost);
        List<Address> readers = listReaderAddresses(addresses);
        List<Address> relays = listRelayAddresses(addresses);

        for (Address lost : addresses) {
            List<Address> remaining =
                    addresses.stream().filter(address -> !address.equals(lost)).toList();
            assertThat(listReaderAddresses(remaining))
                    .filteredOn(address -> !readers.contains(address))
                    .hasSize(readers.contains(lost) ? 1 : 0);
            if (!readers.contains(lost) && !relays.contains(lost)) {
                assertThat(listRelayAddresses(remaining)).isEqualTo(relays);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 5, 7, 20})
    void cellsCoverAllMembersWithinTheirSizeLimit(int membersPerHost) {
        for (int memberCount = 1; memberCount <= 60; memberCount++) {
            Cells cells = Cells.divideIntoCells(createAddresses(memberCount, membersPerHost), 6);
            List<int[]> members = IntStream.of(cells.listRelays(0))
                    .mapToObj(cells::listCellMembers)
                    .toList();
            assertThat(members).allMatch(cell -> cell.length <= 6);
            assertThat(members.stream().flatMapToInt(IntStream::of).sorted().toArray())
                    .isEqualTo(IntStream.range(0, memberCount).toArray());
        }
    }

    @ParameterizedTest
    @CsvSource({"16, 16", "17, 12", "25, 15", "49, 14", "150, 12", "500, 22"})
    void hasAboutTwelveReadersOrOneForEachCell(int memberCount, int readerCount) {
        Cells cells = Cells.chooseCells(createAddresses(memberCount, 1));

        assertThat(IntStream.range(0, memberCount).map(cells::findReader).distinct())
                .hasSize(readerCount)
                .contains(IntStream.of(cells.listRelays(0)).boxed().toArray(Integer[]::new));
    }

    private static List<Address> listReaderAddresses(List<Address> addresses) {
        return IntStream.range(0, addresses.size())
                .map(Cells.chooseCells(addresses)::findReader)
                .distinct()
                .mapToObj(addresses::get)
                .toList();
    }

    private static List<Address> listRelayAddresses(List<Address> addresses) {
        return IntStream.of(Cells.chooseCells(addresses).listRelays(1))
                .mapToObj(addresses::get)
                .toList();
    }

    private static List<Address> createAddresses(int memberCount, int membersPerHost) {
        return IntStream.range(0, memberCount)
                .mapToObj(member -> new Address("host-" + member / membersPerHost, 7000 + member))
                .toList();
    }
}
