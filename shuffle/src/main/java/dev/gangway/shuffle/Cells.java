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

    /** The first member of each cell, and then the member count. */
    private final int[] boundaries;

    /** Added to the index of each relay in its cell. */
    private final long relayShift;

    private Cells(int[] boundaries, long relayShift) {
        this.boundaries = boundaries;
        this.relayShift = relayShift;
    }

    /** Chooses a mesh for a small group, and otherwise the cells with the fewest frames per relay. */
    public static Cells chooseCells(List<Address> addresses) {
        int memberCount = addresses.size();
        return divideIntoCells(
                addresses, memberCount <= MAX_MESH_MEMBERS ? 1 : (int) Math.ceil(Math.sqrt(memberCount)));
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
        return new Cells(boundaries.add(addresses.size()).build().toArray(), 0);
    }

    /** The same cells with other relays, so that jobs on the same members share that work. */
    public Cells shiftRelays(long shift) {
        return new Cells(boundaries, shift);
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
    public int findRelay(int round, int member) {
        int cell = findCell(member);
        return boundaries[cell] + Math.floorMod(round + relayShift, getCellSize(cell));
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
