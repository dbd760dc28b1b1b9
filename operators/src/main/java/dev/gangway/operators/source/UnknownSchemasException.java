package dev.gangway.operators.source;

import java.util.Arrays;

/** A cursor has stopped before a batch. It continues there after {@link SourceOperator#addWriterSchemas}. */
public final class UnknownSchemasException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    private final int[] schemaIds;
    private final long appendTimeMs;

    UnknownSchemasException(int[] schemaIds, long appendTimeMs) {
        super("unknown schemaIds=" + Arrays.toString(schemaIds), null, false, false);
        this.schemaIds = schemaIds;
        this.appendTimeMs = appendTimeMs;
    }

    public int[] getSchemaIds() {
        return schemaIds;
    }

    public long getAppendTimeMs() {
        return appendTimeMs;
    }
}
