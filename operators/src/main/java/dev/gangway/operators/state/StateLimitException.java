package dev.gangway.operators.state;

/** The input exceeds a fixed limit of a key group. A restart would exceed it again, so the job must fail. */
public final class StateLimitException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    /** {@code reason} is shown to the user, and names the limit and a remedy. */
    public StateLimitException(String reason) {
        super(reason);
    }

    public String getReason() {
        return String.valueOf(getMessage());
    }
}
