package dev.gangway.operators.format;

import dev.gangway.protocol.job.JobSpec;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An input field that a job reads. One field may be the key of several stages, and the event time as well.
 *
 * @param keys the keys of the decoded event that receive the field's value
 * @param id whether it is the deduplication key
 */
record EventField(String name, Key[] keys, boolean id, boolean eventTime) {
    /** The distinct fields of {@code job}, bound to {@code event}. The deduplication key comes first. */
    static List<EventField> bindFields(JobSpec job, DecodedEvent event) {
        JobSpec.Deduplicate deduplicate = job.deduplicate();
        @Nullable String idField = deduplicate == null ? null : deduplicate.keyField();
        String timeField = job.source().eventTimeField();
        List<String> names = new ArrayList<>();
        if (idField != null) {
            names.add(idField);
        }
        job.windows().forEach(window -> names.add(window.keyField()));
        if (timeField != null) {
            names.add(timeField);
        }

        List<EventField> fields = new ArrayList<>();
        for (String name : names.stream().distinct().toList()) {
            List<Key> keys = new ArrayList<>();
            if (name.equals(idField)) {
                keys.add(event.getId());
            }
            for (int index = 0; index < job.windows().size(); index++) {
                if (job.windows().get(index).keyField().equals(name)) {
                    keys.add(event.getWindowKey(index));
                }
            }
            fields.add(new EventField(name, keys.toArray(Key[]::new), name.equals(idField), name.equals(timeField)));
        }
        return fields;
    }

    /**
     * Records that the field's value is no key. That concerns only the window stages that use it.
     *
     * @throws MalformedDataException if the field is the deduplication key
     */
    void markKeysMissing(MissingKeyCause cause) {
        if (id) {
            throw new MalformedDataException(cause.getDetail());
        }
        for (Key key : keys) {
            key.setMissing(cause);
        }
    }

    /** Whether a record without a value in this field is malformed. */
    boolean isRequired() {
        return id || eventTime;
    }

    /** Adds the name of the field to the detail of {@code cause}. */
    static MalformedDataException describeFailure(String fieldName, MalformedDataException cause) {
        return new MalformedDataException("field " + fieldName + ": " + cause.getDetail());
    }
}
