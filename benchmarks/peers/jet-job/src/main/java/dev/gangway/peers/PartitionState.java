package dev.gangway.peers;

/** The state of one Hazelcast partition: a log, metadata, and an index that is rebuilt from them on restore. */
abstract class PartitionState {
    final int partition;
    final StateLog log;

    PartitionState(int partition, StateLog log) {
        this.partition = partition;
        this.log = log;
    }

    /** Returns the durable state that is not in the log. */
    abstract long[] saveMetadata();

    /** Called once, after the log has been restored. */
    abstract void restoreState(long[] metadata);
}
