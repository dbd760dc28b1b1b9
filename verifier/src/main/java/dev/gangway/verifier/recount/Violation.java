package dev.gangway.verifier.recount;

/** The ways in which a log can contradict the specification. */
public enum Violation {
    MISSING_ROW,
    UNEXPECTED_ROW,
    DUPLICATE_ROW,
    CHANGED_ROW,
    /** A lookup's answer differs from the recount at its window end. */
    WRONG_LOOKUP,
    UNDECODABLE_ROW,
    WRONG_RECORD_KEY,
    WINDOW_OUT_OF_ORDER,
    KEY_IN_SEVERAL_PARTITIONS,
    OFFSET_GAP,
    APPEND_TIME_DECREASED,
    ILLEGAL_WATERMARK,
    WRONG_EXCEPTION,
    MISSING_EXCEPTION,
    /** An input record that was neither emitted, nor reported, nor a copy of a retained id. */
    DROPPED_RECORD,
    LOST_ACKNOWLEDGED_RECORD,
    /** A schema id that is reported missing exists now. The registry does not tell since when. */
    UNVERIFIABLE_SCHEMA_ID,
    /** A record's optional fields are reported as trailing bytes. No topic tells since when the job's schema has them. */
    UNVERIFIABLE_SCHEMA_EXTENSION,
    /** The job may read another schema than the recount. That could explain each violation that {@link #dependsOnSchema}. */
    UNVERIFIABLE_SCHEMA,
    /** Acknowledged records share a block with others, and their offsets are unknown or no longer retained. */
    UNVERIFIABLE_ACKNOWLEDGED_RECORD,
    /** Rows may still arrive. That could explain each violation that {@link #dependsOnCanonicalCopy}. */
    UNFINISHED_JOB,
    /**
     * Differing copies of an id may each be canonical, and no unique row tells which is. It is reported only together
     * with a violation that {@link #dependsOnCanonicalCopy}.
     */
    AMBIGUOUS_COPY;

    /** Whether it names a fact that the recount lacks, and no difference. */
    boolean isMissingFact() {
        return switch (this) {
            case UNVERIFIABLE_SCHEMA_ID,
                    UNVERIFIABLE_SCHEMA_EXTENSION,
                    UNVERIFIABLE_SCHEMA,
                    UNVERIFIABLE_ACKNOWLEDGED_RECORD,
                    UNFINISHED_JOB,
                    AMBIGUOUS_COPY -> true;
            default -> false;
        };
    }

    /** Whether correct output can have this violation if the recount decodes the input with the wrong schema. */
    boolean dependsOnSchema() {
        return switch (this) {
            case WRONG_RECORD_KEY, WINDOW_OUT_OF_ORDER, OFFSET_GAP, APPEND_TIME_DECREASED, LOST_ACKNOWLEDGED_RECORD ->
                false;
            default -> true;
        };
    }

    /** Whether correct output has this violation if the recount assumes the wrong canonical copy. */
    boolean dependsOnCanonicalCopy() {
        return switch (this) {
            case MISSING_ROW,
                    UNEXPECTED_ROW,
                    CHANGED_ROW,
                    WRONG_LOOKUP,
                    WRONG_EXCEPTION,
                    MISSING_EXCEPTION,
                    DROPPED_RECORD -> true;
            default -> false;
        };
    }
}
