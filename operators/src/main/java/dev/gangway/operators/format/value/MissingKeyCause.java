package dev.gangway.operators.format.value;

/** Why a field gives no key. {@link Key#setMissing} stores the ordinal. Only that of {@link #ABSENT} reaches a changelog. */
public enum MissingKeyCause {
    ABSENT("missing"),
    NULL("value is null"),
    WRONG_TYPE("expected an integer or a string"),
    UNPAIRED_SURROGATE("string has an unpaired surrogate"),
    TOO_LONG("key has more than " + Key.MAX_CONTENT_BYTES + " bytes"),
    NO_LONG("expected an integer of 64 bits");

    private final String detail;

    MissingKeyCause(String detail) {
        this.detail = detail;
    }

    /** Whether the field has no value at all. */
    public boolean isNull() {
        return this == ABSENT || this == NULL;
    }

    public String getDetail() {
        return detail;
    }
}
