package dev.gangway.coordinator.http;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.gangway.protocol.admin.AdminError;
import dev.gangway.protocol.admin.AdminException;
import dev.gangway.protocol.admin.AdminJson;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates responses, each with the headers that keep other origins from reading or embedding it. */
final class Responses {
    static final String SECURITY_POLICY = "default-src 'self'; img-src data:; frame-ancestors 'none'";
    static final String RESOURCE_POLICY_HEADER = "cross-origin-resource-policy";

    private static final Logger LOG = LoggerFactory.getLogger(Responses.class);
    private static final ObjectMapper MAPPER = AdminJson.createMapper();

    private Responses() {}

    static FullHttpResponse createResponse(HttpResponseStatus status, String contentType, byte[] body) {
        FullHttpResponse response =
                new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, Unpooled.wrappedBuffer(body));
        setHeaders(response, contentType);
        response.headers().setInt(HttpHeaderNames.CONTENT_LENGTH, body.length);
        return response;
    }

    static void setHeaders(HttpResponse response, String contentType) {
        response.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, contentType)
                .set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE)
                .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
                .set(HttpHeaderNames.CONTENT_SECURITY_POLICY, SECURITY_POLICY)
                .set(RESOURCE_POLICY_HEADER, "same-origin")
                .set("x-content-type-options", "nosniff");
    }

    static FullHttpResponse createJsonResponse(HttpResponseStatus status, Object value) {
        try {
            return createResponse(status, "application/json", MAPPER.writeValueAsBytes(value));
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The body is always an {@link AdminError}. */
    static FullHttpResponse createErrorResponse(Throwable failure) {
        Throwable cause = unwrapFailure(failure);
        if (cause instanceof AdminException refusal) {
            return createJsonResponse(selectStatus(refusal.getError().kind()), refusal.getError());
        }
        if (cause instanceof HttpException refusal) {
            return createJsonResponse(
                    refusal.getStatus(),
                    new AdminError(AdminError.Kind.INVALID, String.valueOf(refusal.getMessage()), null));
        }
        LOG.warn("An HTTP request failed", cause);
        return createJsonResponse(
                HttpResponseStatus.INTERNAL_SERVER_ERROR,
                new AdminError(AdminError.Kind.UNAVAILABLE, "internal error; see the coordinator's log", null));
    }

    static Throwable unwrapFailure(Throwable failure) {
        return failure instanceof CompletionException && failure.getCause() != null ? failure.getCause() : failure;
    }

    private static HttpResponseStatus selectStatus(AdminError.Kind kind) {
        return switch (kind) {
            case INVALID -> HttpResponseStatus.BAD_REQUEST;
            case NOT_FOUND -> HttpResponseStatus.NOT_FOUND;
            case CONFLICT, REFUSED_FOR_SLOTS, JOB_FAILED -> HttpResponseStatus.CONFLICT;
            case NOT_LEADER, UNAVAILABLE -> HttpResponseStatus.SERVICE_UNAVAILABLE;
        };
    }
}
