package dev.gangway.operators.format.bytes;

/** Input that cannot be decoded. The message names the cause and never contains input data. Has no stack trace. */
public final class MalformedDataException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    private final String detail;

    public MalformedDataException(String detail) {
        super(detail, null, false, false);
        this.detail = detail;
    }

    public String getDetail() {
        return detail;
    }
}
