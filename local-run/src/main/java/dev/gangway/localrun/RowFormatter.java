package dev.gangway.localrun;

import dev.gangway.operators.format.bytes.ByteWriter;

/** Converts the rows of one topic to JSON objects with {@code topic} as the first field. Used by one thread. */
interface RowFormatter {
    /** What an input field named {@code topic} is printed as. */
    String RENAMED_TOPIC_FIELD = "value_topic";

    void writeRow(byte[] value, int offset, int length, ByteWriter output);
}
