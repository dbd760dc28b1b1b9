package dev.gangway.operators.event;

import dev.gangway.operators.format.value.DecodedEvent;
import dev.gangway.operators.format.value.FieldValue;
import dev.gangway.operators.format.value.Key;
import dev.gangway.operators.format.value.RuleFields;
import dev.gangway.protocol.job.JobSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * The fields of a job's window stages in which no observed event has had a value. JSON has no schema, so only the data
 * reveals a misspelled name. Once each field has had a value, an event costs one comparison.
 */
public final class AbsentFields {
    private record Field(String name, Predicate<DecodedEvent> hasValue) {}

    private final List<Field> fields = new ArrayList<>();

    public AbsentFields(JobSpec job) {
        RuleFields ruleFields = RuleFields.collectFields(job);
        for (String name : job.listInputFields()) {
            int valueIndex = ruleFields.valuePaths().indexOf(name);
            int keyIndex = ruleFields.keyPaths().indexOf(name);
            int windowIndex = job.windows().stream()
                    .map(JobSpec.Window::keyField)
                    .toList()
                    .indexOf(name);
            if (valueIndex >= 0) {
                fields.add(new Field(name, event -> event.getValues()[valueIndex].getType() != FieldValue.Type.NULL));
            } else if (keyIndex >= 0) {
                fields.add(new Field(name, event -> hasValue(event.getRuleKey(keyIndex))));
            } else if (windowIndex >= 0) {
                fields.add(new Field(name, event -> hasValue(event.getWindowKey(windowIndex))));
            }
        }
    }

    private static boolean hasValue(Key key) {
        return !key.isMissing() || !key.getMissingCause().isNull();
    }

    public void observeEvent(DecodedEvent event) {
        for (int index = fields.size() - 1; index >= 0; index--) {
            if (fields.get(index).hasValue.test(event)) {
                fields.remove(index);
            }
        }
    }

    public List<String> listNames() {
        return fields.isEmpty() ? List.of() : fields.stream().map(Field::name).toList();
    }
}
