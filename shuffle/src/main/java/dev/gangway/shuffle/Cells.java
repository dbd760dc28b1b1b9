package dev.gangway.shuffle;

import dev.gangway.runtime.Address;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Divides the members into cells of consecutive indexes. In each round one member of a cell is its relay, and only
 * relays exchange frames between cells. With √n cells a round takes about 3n frames instead of n². Cells of one member
 * are a direct mesh. See journal/decisions/shuffle-routing.md.
 */
public final class Cells {
    /** Up to this size the messages of a mesh cost less than the time of two more hops. */
    private static final int MAX_MESH_MEMBERS = 16;

    /** This many loops decode about 12M JSON records per second, which is more than a log delivers. */
    private static final int MIN_READER_COUNT = 12;

    /** The first member of each cell, and then the member count. */
    private final int[] boundaries;

    /**
     * The members of each cell, ordered by a hash of their addresses. A lost member shifts the indexes of all later ones,
     * but most relays remain, with their connections and compiled code.
     */
    private final int[] rankedMembers;

    /** The rank of the first round's relay in each cell. */
    private final long relayShift;

    private final int readersPerCell;

    private Cells(int[] boundaries, int[] rankedMembers, long relayShift, int readersPerCell) {
        this.boundaries = boundaries;
        this.rankedMembers = rankedMembers;
        this.relayShift = relayShift;
        this.readersPerCell = readersPerCell;
    }

    /** Chooses a mesh for a small group, and otherwise the cells with the fewest frames per relay. */
    public static Cells chooseCells(List<Address> addresses) {
        int memberCount = addresses.size();
        Cells cells = divideIntoCells(
                addresses, memberCount <= MAX_MESH_MEMBERS ? 1 : (int) Math.ceil(Math.sqrt(memberCount)));
        return new Cells(cells.boundaries, cells.rankedMembers, 0, (MIN_READER_COUNT - 1) / cells.countCells() + 1);
    }

    /**
     * Forms cells of at most {@code maxCellSize} members. A host's members stay in one cell if they fit, so that only
     * the hop between relays crosses the network.
     *
     * @param addresses of each member, ordered by host
     */
    public static Cells divideIntoCells(List<Address> addresses, int maxCellSize) {
        if (maxCellSize < 1) {
            throw new IllegalArgumentException("maxCellSize=" + maxCellSize + " must be positive");
        }
        IntStream.Builder boundaries = IntStream.builder().add(0);
        int cellStart = 0;
        for (int hostStart = 0; hostStart < addresses.size(); ) {
            int hostSize = countHostMembers(addresses, hostStart);
            int partCount = (hostSize + maxCellSize - 1) / maxCellSize;
            for (int part = 0; part < partCount; part++) {
                if (hostStart + (part + 1) * hostSize / partCount - cellStart > maxCellSize) {
                    cellStart = hostStart + part * hostSize / partCount;
                    boundaries.add(cellStart);
                }
            }
            hostStart += hostSize;
        }
        int[] boundaryArray = boundaries.add(addresses.size()).build().toArray();
        return new Cells(boundaryArray, rankMembers(addresses, boundaryArray), 0, 1);
    }

    private static int[] rankMembers(List<Address> addresses, int[] boundaries) {
        long[] keys = new long[addresses.size()];
        Arrays.setAll(keys, member -> (long) hashAddress(addresses.get(member)) << Integer.SIZE | member);
        for (int cell = 1; cell < boundaries.length; cell++) {
            Arrays.sort(keys, boundaries[cell - 1], boundaries[cell]);
        }
        return Arrays.stream(keys).mapToInt(key -> (int) key).toArray();
    }

    /** Equal in all JVMs. The multiplication scatters consecutive ports and host numbers. */
    private static int hashAddress(Address address) {
        return (31 * address.host().hashCode() + address.port()) * 0x9E3779B9;
    }

    /** The same cells with other relays, so that jobs on the same members share that work. */
    public Cells shiftRelays(long shift) {
        return new Cells(boundaries, rankedMembers, shift, readersPerCell);
    }

    /** The members of the cell that contains {@code member}, in ascending order. */
    int[] listCellMembers(int member) {
        int cell = findCell(member);
        return IntStream.range(boundaries[cell], boundaries[cell + 1]).toArray();
    }

    /** The relay of each cell, in ascending order. */
    int[] listRelays(int round) {
        return IntStream.range(0, countCells())
                .map(cell -> findRelay(round, boundaries[cell]))
                .toArray();
    }

    /** The relay of the cell that contains {@code member}. Rounds have different relays, which shares the work. */
    int findRelay(int round, int member) {
        int cell = findCell(member);
        return rankedMembers[boundaries[cell] + Math.floorMod(round + relayShift, getCellSize(cell))];
    }

    /**
     * The member that reads the input of {@code member}. Every record passes the first round's relay, so that one reads for its
     * whole cell. If there are few cells, further members share the work.
     */
    public int findReader(int member) {
        int cell = findCell(member);
        return findRelay(-((member - boundaries[cell]) % Math.min(readersPerCell, getCellSize(cell))), member);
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
        return IntStream.range(0, countCells())
                .map(this::getCellSize)
                .map(size -> roundCount + (roundCount + size - 1) / size * (countCells() + size - 1))
                .max()
                .orElseThrow();
    }

    private int countCells() {
        return boundaries.length - 1;
    }

    private int getCellSize(int cell) {
        return boundaries[cell + 1] - boundaries[cell];
    }

    private int findCell(int member) {
        int position = Arrays.binarySearch(boundaries, member);
        return position >= 0 ? position : -position - 2;
    }

    private static int countHostMembers(List<Address> addresses, int firstMember) {
        String host = addresses.get(firstMember).host();
        return (int) addresses.subList(firstMember, addresses.size()).stream()
                .takeWhile(address -> address.host().equals(host))
                .count();
    }
}
