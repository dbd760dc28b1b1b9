package dev.gangway.operators.format.value;

import dev.gangway.operators.format.bytes.MalformedDataException;
import dev.gangway.protocol.job.JobSpec;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An input field that a job reads. One field may be the key of several stages, and the event time as well.
 *
 * @param name a path, in which dots separate the names of nested fields
 * @param keys the keys of the decoded event that receive the field's value
 * @param value receives the value for conditions, aggregates and rows; null if none reads it
 * @param id whether it is the deduplication key, or a part of it
 */
public record EventField(String name, Key[] keys, @Nullable FieldValue value, boolean id, boolean eventTime) {
    /** The distinct fields of {@code job}, bound to {@code event}. The deduplication key comes first. */
    public static List<EventField> bindFields(JobSpec job, DecodedEvent event) {
        List<String> idFields = job.listIdFields();
        String timeField = job.source().eventTimeField();
        RuleFields ruleFields = RuleFields.collectFields(job);

        List<EventField> fields = new ArrayList<>();
        for (String name : job.listInputFields()) {
            List<Key> keys = new ArrayList<>();
            if (idFields.contains(name)) {
                keys.add(event.getIdParts()[idFields.indexOf(name)]);
            }
            for (int index = 0; index < job.windows().size(); index++) {
                JobSpec.Window window = job.windows().get(index);
                if (!window.hasRules() && window.keyField().equals(name)) {
                    keys.add(event.getWindowKey(index));
                }
            }
            if (ruleFields.keyPaths().contains(name)) {
                keys.add(event.getRuleKey(ruleFields.keyPaths().indexOf(name)));
            }
            int valueIndex = ruleFields.valuePaths().indexOf(name);
            fields.add(new EventField(
                    name,
                    keys.toArray(Key[]::new),
                    valueIndex < 0 ? null : event.getValues()[valueIndex],
                    idFields.contains(name),
                    name.equals(timeField)));
        }
        return fields;
    }

    /**
     * Records that the field's value is no key. That concerns only the window stages that use it.
     *
     * @throws MalformedDataException if the field is the deduplication key
     */
    public void markKeysMissing(MissingKeyCause cause) {
        if (id) {
            throw new MalformedDataException(cause.getDetail());
        }
        for (Key key : keys) {
            key.setMissing(cause);
        }
        if (value != null && cause.isNull()) {
            value.setType(FieldValue.Type.NULL);
        }
    }

    /** Whether a record without a value in this field is malformed. */
    public boolean isRequired() {
        return id || eventTime;
    }

    /** Adds the name of the field to the detail of {@code cause}. */
    public static MalformedDataException describeFailure(String fieldName, MalformedDataException cause) {
        return new MalformedDataException("field " + fieldName + ": " + cause.getDetail());
    }
}
