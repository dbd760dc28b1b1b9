package dev.gangway.coordinator.request;

import dev.gangway.protocol.admin.AdminError;
import dev.gangway.protocol.admin.AdminException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A request's exception is its answer. Were it to halt the process, the client's retries would halt the others. */
public final class RequestFailures {
    private static final Logger LOG = LoggerFactory.getLogger(RequestFailures.class);

    private RequestFailures() {}

    public static AdminException convertFailure(RuntimeException failure) {
        if (failure instanceof AdminException refusal) {
            return refusal;
        }
        LOG.error("A request failed unexpectedly", failure);
        return new AdminException(AdminError.Kind.INVALID, "the coordinator cannot process the command: " + failure);
    }
}
