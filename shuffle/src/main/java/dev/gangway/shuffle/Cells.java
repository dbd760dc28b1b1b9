package dev.gangway.shuffle;

import dev.gangway.runtime.Address;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Divides the members into cells. In each round one member of a cell is its relay, and only relays exchange frames
 * between cells. With √n cells a round takes about 3n frames instead of n². Cells of one member are a direct mesh. See
 * journal/decisions/shuffle-routing.md.
 *
 * <p>Members are ranked by a hash of their addresses, and the cells are formed around the lowest ranks, which are the
 * readers and relays. So those remain when another member leaves or joins, with their compiled code. See
 * journal/decisions/restart-critical-path.md.
 */
public final class Cells {
    /** Up to this size the messages of a mesh cost less than the time of two more hops. */
    private static final int MAX_MESH_MEMBERS = 16;

    /** This many loops decode about 12M JSON records per second, which is more than a log delivers. */
    private static final int MIN_READER_COUNT = 12;

    private final List<Address> addresses;
    private final int maxCellSize;
    private final int readersPerCell;
    private final Comparator<Integer> rankOrder;

    /** The members of each cell, by rank. */
    private final List<List<Integer>> cells;

    private final int[] cellsByMember;

    /** In ascending order. */
    private final int[] readers;

    private Cells(List<Address> addresses, int maxCellSize, int readersPerCell, Comparator<Integer> rankOrder) {
        this.addresses = addresses;
        this.maxCellSize = maxCellSize;
        this.readersPerCell = readersPerCell;
        this.rankOrder = rankOrder;
        Map<String, List<List<Integer>>> membersByHost = IntStream.range(0, addresses.size())
                .mapToObj(List::of)
                .collect(Collectors.groupingBy(
                        member -> addresses.get(member.get(0)).host(), LinkedHashMap::new, Collectors.toList()));
        cells = mergeGroups(membersByHost.values().stream()
                .flatMap(members -> mergeGroups(members).stream())
                .toList());
        cellsByMember = new int[addresses.size()];
        for (int cell = 0; cell < cells.size(); cell++) {
            for (int member : cells.get(cell)) {
                cellsByMember[member] = cell;
            }
        }
        readers = cells.stream()
                .flatMap(members -> members.stream().limit(readersPerCell))
                .mapToInt(Integer::intValue)
                .sorted()
                .toArray();
    }

    /** Chooses a mesh for a small group, and otherwise the cells with the fewest frames per relay. */
    public static Cells chooseCells(List<Address> addresses) {
        int memberCount = addresses.size();
        int maxCellSize = memberCount <= MAX_MESH_MEMBERS ? 1 : (int) Math.ceil(Math.sqrt(memberCount));
        int readersPerCell = divideRoundingUp(MIN_READER_COUNT, divideRoundingUp(memberCount, maxCellSize));
        return new Cells(addresses, maxCellSize, readersPerCell, orderByHash(addresses, 0));
    }

    /**
     * Forms cells of at most {@code maxCellSize} members. A host's members stay in one cell if they fit, so that only
     * the hop between relays crosses the network.
     */
    public static Cells divideIntoCells(List<Address> addresses, int maxCellSize) {
        if (maxCellSize < 1) {
            throw new IllegalArgumentException("maxCellSize=" + maxCellSize + " must be positive");
        }
        return new Cells(addresses, maxCellSize, 1, orderByHash(addresses, 0));
    }

    /** Cells with other relays, so that jobs on the same members share that work. */
    public Cells shiftRelays(long shift) {
        return new Cells(addresses, maxCellSize, readersPerCell, orderByHash(addresses, shift));
    }

    /** Cells in which the members that match {@code isDemoted} have the highest ranks. */
    public Cells demoteMembers(IntPredicate isDemoted) {
        return IntStream.range(0, addresses.size()).noneMatch(isDemoted)
                ? this
                : new Cells(
                        addresses,
                        maxCellSize,
                        readersPerCell,
                        Comparator.<Integer, Boolean>comparing(isDemoted::test).thenComparing(rankOrder));
    }

    private static Comparator<Integer> orderByHash(List<Address> addresses, long shift) {
        return Comparator.<Integer>comparingInt(member -> hashAddress(addresses.get(member), shift))
                .thenComparing(Comparator.naturalOrder());
    }

    /**
     * Merges groups of members into groups of at most {@link #maxCellSize}, each ordered by rank. Those with the lowest ranks
     * are distributed in turn. The others follow in their given order, so most keep their relays and connections too.
     */
    private List<List<Integer>> mergeGroups(List<List<Integer>> groups) {
        int memberCount = groups.stream().mapToInt(List::size).sum();
        int minCount = divideRoundingUp(memberCount, maxCellSize);
        int capacity = divideRoundingUp(memberCount, minCount);
        List<List<Integer>> ranked = groups.stream()
                .sorted(Comparator.comparing(group -> group.get(0), rankOrder))
                .limit((readersPerCell + 1L) * minCount)
                .toList();
        List<List<Integer>> merged = new ArrayList<>();
        for (int index = 0; index < ranked.size(); index++) {
            addGroup(merged, index % minCount, ranked.get(index), capacity);
        }
        groups.stream().filter(group -> !ranked.contains(group)).forEach(group -> addGroup(merged, 0, group, capacity));
        merged.forEach(members -> members.sort(rankOrder));
        return merged;
    }

    /** Adds {@code group} to the first element from {@code startIndex} on that has space, or else as a new one. */
    private static void addGroup(List<List<Integer>> merged, int startIndex, List<Integer> group, int capacity) {
        for (List<Integer> members : merged.subList(startIndex, merged.size())) {
            if (members.size() + group.size() <= capacity) {
                members.addAll(group);
                return;
            }
        }
        merged.add(new ArrayList<>(group));
    }

    /** Equal in all JVMs. The multiplication scatters consecutive ports, host numbers and shifts. */
    private static int hashAddress(Address address, long shift) {
        return (31 * address.host().hashCode() + address.port() + (int) shift) * 0x9E3779B9;
    }

    private static int divideRoundingUp(int dividend, int divisor) {
        return (dividend + divisor - 1) / divisor;
    }

    boolean isMesh() {
        return cells.size() == cellsByMember.length;
    }

    /** The members of the cell that contains {@code member}, in ascending order. */
    int[] listCellMembers(int member) {
        return cells.get(cellsByMember[member]).stream()
                .mapToInt(Integer::intValue)
                .sorted()
                .toArray();
    }

    /** The relay of each cell, in ascending order. */
    int[] listRelays(int round) {
        return cells.stream()
                .mapToInt(members -> findRelay(round, members.get(0)))
                .sorted()
                .toArray();
    }

    /** The relay of the cell that contains {@code member}. Rounds have different relays, which shares the work. */
    int findRelay(int round, int member) {
        List<Integer> members = cells.get(cellsByMember[member]);
        return members.get(
                round == 0
                        ? 0
                        : Math.floorMod(Math.min(readersPerCell, members.size() - 1) + round - 1, members.size()));
    }

    /**
     * The member that reads the input of {@code member}. Every record passes a relay of the first round, so those read. If there
     * are few cells, further members share the work. Each reads for consecutive members, whose partitions are in few shards.
     */
    public int findReader(int member) {
        return readers[member * readers.length / cellsByMember.length];
    }

    /** Whether {@code member} reads or relays in one of {@code roundCount} rounds, and its cell has another host that could. */
    public boolean isMovableRelay(int member, int roundCount) {
        String host = addresses.get(member).host();
        return (Arrays.binarySearch(readers, member) >= 0
                        || IntStream.range(0, roundCount).anyMatch(round -> findRelay(round, member) == member))
                && IntStream.of(listCellMembers(member))
                        .anyMatch(other -> !addresses.get(other).host().equals(host));
    }

    /** Whether two different members exchange frames in one of {@code roundCount} rounds. */
    boolean arePeers(int first, int second, int roundCount) {
        for (int round = 0; round < roundCount; round++) {
            int firstRelay = findRelay(round, first);
            int secondRelay = findRelay(round, second);
            if (firstRelay == second || secondRelay == first || (firstRelay == first && secondRelay == second)) {
                return true;
            }
        }
        return false;
    }

    /** A bound on the channels on which one member sends in {@code roundCount} rounds. */
    int countMaxChannels(int roundCount) {
        return cells.stream()
                .mapToInt(List::size)
                .map(size -> roundCount + (roundCount + size - 1) / size * (cells.size() + size - 1))
                .max()
                .orElseThrow();
    }
}
