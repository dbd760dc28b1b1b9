package dev.gangway.protocol.log;

/**
 * The end of a prefix of a shard's log. Of two prefixes, the greater one holds every committed entry of the other.
 *
 * @param term the term of the entry that ends at {@code position}
 */
public record LogPosition(long term, long position) implements Comparable<LogPosition> {
    public static final LogPosition NONE = new LogPosition(0, 0);

    @Override
    public int compareTo(LogPosition other) {
        return term != other.term ? Long.compare(term, other.term) : Long.compare(position, other.position);
    }
}
