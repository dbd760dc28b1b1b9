package promisecheck;

import org.jspecify.annotations.Nullable;

/** A value to send. Unchanged copies share one instance. The keys are in their text form; {@code account} may be missing. */
record Event(String id, long eventTime, @Nullable String account, String terminal, byte @Nullable [] value, boolean isMalformed) {
    @Nullable
    String getKey(String field) {
        return field.equals("account") ? account : terminal;
    }
}
