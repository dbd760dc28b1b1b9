package dev.gangway.protocol.cluster;

/**
 * Numbers of input records.
 *
 * @param valid on time or late, copies included
 * @param late late canonical copies
 * @param duplicate copies that deduplication dropped
 */
public record RecordCounts(long valid, long late, long duplicate, long expired, long future, long malformed) {
    public static final RecordCounts ZERO = new RecordCounts(0, 0, 0, 0, 0, 0);

    public RecordCounts addCounts(RecordCounts other) {
        return new RecordCounts(
                valid + other.valid,
                late + other.late,
                duplicate + other.duplicate,
                expired + other.expired,
                future + other.future,
                malformed + other.malformed);
    }

    public long countRecords() {
        return valid + expired + future + malformed;
    }
}
