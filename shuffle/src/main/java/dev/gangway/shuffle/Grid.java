package dev.gangway.shuffle;

import java.util.stream.IntStream;

/**
 * Two-hop routing: a record travels along the sender's row to the relay in the destination's column, then along that
 * column. With one row the second hop is local, so the grid is a direct mesh.
 *
 * <p>Members fill the rows in index order. Where the last row has no member in a column, the row above relays.
 */
public record Grid(int memberCount, int columnCount) {
    /** Up to this size a mesh costs no more messages than the second hop costs time; see journal/shuffle-routing.md. */
    private static final int MAX_MESH_MEMBERS = 16;

    public Grid {
        if (columnCount < 1 || columnCount > memberCount) {
            throw new IllegalArgumentException(
                    "columnCount=" + columnCount + " must be in [1, memberCount=" + memberCount + "]");
        }
    }

    /** Returns the grid with the fewest messages, or a mesh for a small group. */
    public static Grid choose(int memberCount) {
        return new Grid(
                memberCount, memberCount <= MAX_MESH_MEMBERS ? memberCount : (int) Math.ceil(Math.sqrt(memberCount)));
    }

    int findRelay(int source, int destination) {
        int relay = source - source % columnCount + destination % columnCount;
        return relay < memberCount ? relay : relay - columnCount;
    }

    /** The members to which {@code source} sends on the first hop, by column. It is among them. */
    int[] listRelays(int source) {
        return IntStream.range(0, columnCount)
                .map(column -> findRelay(source, column))
                .toArray();
    }

    /** The members that send to {@code relay} on the first hop. */
    int[] listSources(int relay) {
        return IntStream.range(0, memberCount)
                .filter(source -> findRelay(source, relay) == relay)
                .toArray();
    }

    /** The members that exchange frames with {@code member} on the second hop, by row. It is among them. */
    int[] listColumn(int member) {
        return IntStream.iterate(member % columnCount, index -> index < memberCount, index -> index + columnCount)
                .toArray();
    }
}
