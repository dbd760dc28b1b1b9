package dev.gangway.operators.source;

import java.util.Arrays;

/** A cursor has stopped before a batch. It continues there after {@link SourceOperator#addWriterSchemas}. */
public final class UnknownSchemasException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    private final int[] schemaIds;
    private final long appendTimeMs;
    private final long lastAppendTimeMs;

    UnknownSchemasException(int[] schemaIds, long appendTimeMs, long lastAppendTimeMs) {
        super("unknown schemaIds=" + Arrays.toString(schemaIds), null, false, false);
        this.schemaIds = schemaIds;
        this.appendTimeMs = appendTimeMs;
        this.lastAppendTimeMs = lastAppendTimeMs;
    }

    public int[] getSchemaIds() {
        return schemaIds;
    }

    public long getAppendTimeMs() {
        return appendTimeMs;
    }

    /** Of the later batches whose ids are included. */
    public long getLastAppendTimeMs() {
        return lastAppendTimeMs;
    }
}
