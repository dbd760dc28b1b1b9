package dev.gangway.operators.pipeline;

import java.math.BigDecimal;
import java.util.SplittableRandom;

/** A classified input record. Every window stage uses {@code key}; a malformed record has only a position. */
record Event(String id, String key, long eventTime, long effectiveTime, int partition, long offset, boolean malformed) {
    static Event createOnTime(String id, String key, long time) {
        return new Event(id, key, time, time, 0, 0, false);
    }

    boolean isLate() {
        return eventTime < effectiveTime;
    }

    /** The fields that rules read are a function of the offset. */
    String formatJson() {
        String amount = hasInvalidAmount() ? "0.001" : String.valueOf(getAmount());
        return "{\"id\":\"%s\",\"key\":\"%s\",\"time\":0,\"region\":%d,\"payment\":{\"amount\":%s,\"shop\":%s,\"declined\":%s}}"
                .formatted(id, key, getRegion(), amount, getShop(), isDeclined());
    }

    int getRegion() {
        return deriveNumber(1, 2);
    }

    boolean isDeclined() {
        return deriveNumber(2, 3) > 0;
    }

    Integer getShop() {
        return deriveNumber(3, 8) == 0 ? null : deriveNumber(4, 6);
    }

    boolean hasInvalidAmount() {
        return deriveNumber(5, 20) == 0;
    }

    /** Null if it is null or invalid. Some amounts are so large that two of them overflow a long. */
    BigDecimal getAmount() {
        return switch (deriveNumber(5, 20)) {
            case 0, 1 -> null;
            case 2, 3 -> BigDecimal.valueOf(Long.MAX_VALUE - deriveNumber(6, 3), 2);
            case 4 -> BigDecimal.valueOf(-Long.MAX_VALUE, 2);
            default -> BigDecimal.valueOf(deriveNumber(6, 2000) - 500, 2);
        };
    }

    private int deriveNumber(int fieldIndex, int bound) {
        return new SplittableRandom(8 * offset + fieldIndex).nextInt(bound);
    }

    String formatValue() {
        return id + "@" + partition + ":" + offset;
    }
}
