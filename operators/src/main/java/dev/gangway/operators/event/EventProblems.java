package dev.gangway.operators.event;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.encoder.ExceptionRows;
import dev.gangway.operators.format.value.Key;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Collects the fields of one event that a window stage cannot use, as the details of its exception rows. Reusable. */
public final class EventProblems {
    /** The order of the details in an event's record. */
    public static final List<ExceptionRows.Reason> REASONS =
            List.of(ExceptionRows.Reason.MISSING_KEY, ExceptionRows.Reason.INVALID_VALUE);

    /** One set for each reason, since several stages may use one field. */
    private final List<Set<String>> details = List.of(new LinkedHashSet<>(), new LinkedHashSet<>());

    private boolean empty = true;

    public void addProblem(ExceptionRows.Reason reason, String field, String cause) {
        details.get(REASONS.indexOf(reason)).add("field " + field + ": " + cause);
        empty = false;
    }

    /** Requires that {@code key} {@link Key#isMissing() is missing}. */
    public void addMissingKey(String field, Key key) {
        addProblem(
                ExceptionRows.Reason.MISSING_KEY, field, key.getMissingCause().getDetail());
    }

    boolean isEmpty() {
        return empty;
    }

    /** Appends the detail of each reason with its zigzag length, which is 0 if there is none, and clears this object. */
    void drainDetails(ByteWriter record) {
        for (Set<String> fieldDetails : details) {
            byte[] text = String.join("; ", fieldDetails).getBytes(UTF_8);
            record.writeZigzag(text.length);
            record.writeBytes(text);
        }
        clearDetails();
    }

    public void clearDetails() {
        details.forEach(Set::clear);
        empty = true;
    }
}
