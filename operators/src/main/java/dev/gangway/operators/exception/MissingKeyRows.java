package dev.gangway.operators.exception;

import dev.gangway.operators.format.ByteWriter;
import dev.gangway.operators.format.ExceptionRows;
import dev.gangway.operators.format.Key;
import dev.gangway.protocol.job.JobSpec;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Collects the window keys that one canonical copy lacks, and encodes its single {@code missing_key} row. Reusable. */
public final class MissingKeyRows {
    private final List<JobSpec.Window> windows;
    private final ExceptionRows rows;

    /** Several stages may use one field. */
    private final Set<String> fieldDetails = new LinkedHashSet<>();

    public MissingKeyRows(JobSpec job) {
        windows = job.windows();
        rows = new ExceptionRows(job.source().describeEventTime());
    }

    /** {@code key} has an encoding at {@code offset} for which {@link Key#isMissing(byte[], int)} is true. */
    public void addMissingKey(int windowIndex, byte[] key, int offset) {
        fieldDetails.add("field " + windows.get(windowIndex).keyField() + ": "
                + Key.getMissingCause(key, offset).getDetail());
    }

    public boolean hasMissingKeys() {
        return !fieldDetails.isEmpty();
    }

    /** Encodes the row for the keys that were added since the previous call. */
    public ByteWriter takeRow(@Nullable Key id, long watermark, int partition, long offset) {
        String detail = String.join("; ", fieldDetails);
        fieldDetails.clear();
        return rows.encodeRow(ExceptionRows.Reason.MISSING_KEY, id, watermark, partition, offset, detail);
    }
}
