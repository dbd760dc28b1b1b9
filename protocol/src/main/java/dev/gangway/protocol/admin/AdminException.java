package dev.gangway.protocol.admin;

/** Carries an {@link AdminError}. */
public class AdminException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    private final transient AdminError error;

    public AdminException(AdminError error) {
        super(error.message(), null, false, false);
        this.error = error;
    }

    public AdminException(AdminError.Kind kind, String message) {
        this(new AdminError(kind, message, null));
    }

    public AdminError getError() {
        return error;
    }
}
