package dev.gangway.protocol.job;

/** A job with an invalid field. The message names the field as the job file does, such as {@code windows[0].slide}. */
public final class InvalidJobException extends IllegalArgumentException {
    private static final long serialVersionUID = 1L;

    private final String fieldPath;

    InvalidJobException(String fieldPath, String problem) {
        super(fieldPath.isEmpty() ? problem : fieldPath + ": " + problem);
        this.fieldPath = fieldPath;
    }

    String getFieldPath() {
        return fieldPath;
    }
}
