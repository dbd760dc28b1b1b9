package dev.gangway.coordinator.http;

import dev.gangway.runtime.Role;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.util.NetUtil;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Refuses requests that a page from another origin can cause, and those that the caller's certificate does not permit.
 *
 * <p>A cross-origin POST carries a foreign {@code Origin}, and cannot be JSON without a preflight, which is never
 * granted. A page that rebinds its own DNS name to this address has the same origin, but sends that name as
 * {@code Host}.
 */
final class RequestGuard {
    private static final Pattern PORT_SUFFIX = Pattern.compile(":[0-9]*$");

    private final AdminHttpConfig config;

    RequestGuard(AdminHttpConfig config) {
        this.config = config;
    }

    /** Throws an {@link HttpException} unless a caller with {@code roles} may send {@code request}. */
    void checkRequest(HttpRequest request, Set<Role> roles) {
        String authority = request.headers().get(HttpHeaderNames.HOST, "");
        // With TLS, a browser has already checked the name against the certificate.
        if (config.credentials() == null
                && !isOwnHost(PORT_SUFFIX.matcher(authority).replaceFirst(""))) {
            throw createForbidden(
                    "the Host header must be " + config.getAdvertisedAddress().host() + ", localhost or an IP address");
        }
        String origin = request.headers().get(HttpHeaderNames.ORIGIN);
        if (origin != null && !origin.equalsIgnoreCase(config.getScheme() + "://" + authority)) {
            throw createForbidden("requests from another origin are refused");
        }
        if (roles.isEmpty()) {
            throw createForbidden("the client certificate has no role");
        }
        if (request.method().equals(HttpMethod.POST)) {
            if (!roles.contains(Role.ADMIN)) {
                throw createForbidden("this command needs a client certificate with the admin role");
            }
            if (!HttpHeaderValues.APPLICATION_JSON.contentEqualsIgnoreCase(HttpUtil.getMimeType(request))) {
                throw new HttpException(
                        HttpResponseStatus.UNSUPPORTED_MEDIA_TYPE, "Content-Type must be application/json");
            }
        }
    }

    private boolean isOwnHost(String host) {
        return host.equalsIgnoreCase(config.getAdvertisedAddress().host())
                || host.equalsIgnoreCase("localhost")
                || NetUtil.isValidIpV4Address(host)
                || NetUtil.isValidIpV6Address(host);
    }

    private static HttpException createForbidden(String message) {
        return new HttpException(HttpResponseStatus.FORBIDDEN, message);
    }
}
