package promisecheck;

import org.jspecify.annotations.Nullable;

/** A value to send. Unchanged copies share one instance. The keys are in their text form. */
record Event(String id, long eventTime, String account, String terminal, byte @Nullable [] value, boolean isMalformed) {
    String getKey(String field) {
        return field.equals("account") ? account : terminal;
    }
}
