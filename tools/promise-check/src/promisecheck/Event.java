package promisecheck;

import org.jspecify.annotations.Nullable;

/** A value to send. Unchanged copies share one instance. The keys are in their text form; {@code account} may be missing. Only a job with rules has {@code shop} and {@code amount}. */
record Event(String id, long eventTime, @Nullable String account, String terminal, int shop, int amount, byte @Nullable [] value, boolean isMalformed) {
    @Nullable
    String getKey(String field) {
        return switch (field) {
            case "account" -> account;
            case "shop" -> Integer.toString(shop);
            default -> terminal;
        };
    }
}
