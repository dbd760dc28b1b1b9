package dev.gangway.operators;

/** Where an operator writes a complete Kafka record batch, with its checksum, for the log. */
public interface BatchSink {
    /** Copies the batch before it returns. */
    void writeBatch(int partition, byte[] batch, int offset, int length);
}
