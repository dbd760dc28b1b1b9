package dev.gangway.operators.source;

import dev.gangway.protocol.job.JobSpec;
import java.time.Duration;

/** The details of future and expired rows. They omit the event time, since a wrong field may hold a card id. */
final class TimeDetails {
    private final String field;
    private final String expiryName;
    private final String expiredAdvice;

    TimeDetails(JobSpec job) {
        field = job.source().describeEventTime();
        expiryName = job.deduplicate() == null
                ? Duration.ofMillis(JobSpec.MAX_DURATION_MS).toDays() + " days"
                : "deduplicate.retention";
        expiredAdvice = job.source().mode() == JobSpec.Mode.BACKFILL
                ? "a newly submitted backfill accepts any order"
                : "for historical data, use source.mode: backfill";
    }

    String describeFuture(long eventTimeMs, long appendTimeMs) {
        return field + " is more than source.max_clock_skew after the append time; "
                + describeUnit(eventTimeMs, appendTimeMs) + "; check the producer's clock";
    }

    String describeExpired(long eventTimeMs, long watermark) {
        return field + " is more than " + expiryName + " before the watermark; " + describeUnit(eventTimeMs, watermark)
                + "; " + expiredAdvice;
    }

    private static String describeUnit(long eventTimeMs, long referenceMs) {
        long magnitude = Math.round(Math.log10((double) eventTimeMs / referenceMs));
        String expected = "the unit must be epoch milliseconds";
        if (magnitude == -3) {
            return "it looks like seconds, but " + expected;
        } else if (magnitude == 3) {
            return "it looks like microseconds, but " + expected;
        }
        return magnitude == 6 ? "it looks like nanoseconds, but " + expected : expected;
    }
}
