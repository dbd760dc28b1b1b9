package dev.gangway.coordinator.http;

import io.netty.handler.codec.http.HttpResponseStatus;

/** A request that HTTP itself refuses, before it reaches the coordinator. */
final class HttpException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    private final transient HttpResponseStatus status;

    HttpException(HttpResponseStatus status, String message) {
        super(message, null, false, false);
        this.status = status;
    }

    HttpResponseStatus getStatus() {
        return status;
    }
}
