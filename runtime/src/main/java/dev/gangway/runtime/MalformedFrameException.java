package dev.gangway.runtime;

/** A peer sent bytes that violate the wire protocol. The network closes that connection and the node continues. */
public final class MalformedFrameException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public MalformedFrameException(String message) {
        super(message);
    }

    public MalformedFrameException(String message, Throwable cause) {
        super(message, cause);
    }
}
