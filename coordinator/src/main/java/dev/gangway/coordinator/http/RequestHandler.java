package dev.gangway.coordinator.http;

import dev.gangway.runtime.Role;
import dev.gangway.runtime.tls.CertificateReader;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.ssl.SslHandler;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers the first request of a connection and then closes it, so a client cannot queue up work or responses. */
@SuppressWarnings("FutureReturnValueIgnored")
final class RequestHandler extends SimpleChannelInboundHandler<FullHttpRequest> {
    private static final Logger LOG = LoggerFactory.getLogger(RequestHandler.class);

    private final RequestGuard guard;
    private final AdminApi api;
    private final Dashboard dashboard;
    private final MetricsPage metricsPage;
    private boolean hasRequest;

    RequestHandler(RequestGuard guard, AdminApi api, Dashboard dashboard, MetricsPage metricsPage) {
        this.guard = guard;
        this.api = api;
        this.dashboard = dashboard;
        this.metricsPage = metricsPage;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
        if (hasRequest) {
            return;
        }
        hasRequest = true;
        CompletableFuture<?> response;
        try {
            response = routeRequest(context, request);
        } catch (RuntimeException e) {
            response = CompletableFuture.failedFuture(e);
        }
        response.whenCompleteAsync(
                (result, failure) -> {
                    if (result instanceof Base64Response streamed) {
                        streamed.sendResponse();
                    } else {
                        context.writeAndFlush(failure == null ? result : Responses.createErrorResponse(failure))
                                .addListener(ChannelFutureListener.CLOSE);
                    }
                },
                context.executor());
    }

    /** The result is a {@link FullHttpResponse} or a {@link Base64Response}. */
    private CompletableFuture<?> routeRequest(ChannelHandlerContext context, FullHttpRequest request) {
        if (request.decoderResult().isFailure()) {
            throw new HttpException(HttpResponseStatus.BAD_REQUEST, "malformed HTTP request");
        }
        SslHandler tls = context.pipeline().get(SslHandler.class);
        guard.checkRequest(
                request,
                tls == null
                        ? Set.of(Role.values())
                        : CertificateReader.readPeerIdentity(tls.engine().getSession())
                                .permissions()
                                .roles());
        String path;
        String jobName;
        try {
            QueryStringDecoder uri = new QueryStringDecoder(request.uri());
            path = uri.path();
            jobName = uri.parameters().getOrDefault("job", List.of("")).get(0);
        } catch (IllegalArgumentException e) {
            throw new HttpException(HttpResponseStatus.BAD_REQUEST, "malformed percent-encoding in the URI");
        }
        if (path.startsWith("/api/")) {
            String version = request.headers().get(HttpHeaderNames.IF_MATCH);
            HttpMethod method = request.method();
            byte[] body = ByteBufUtil.getBytes(request.content());
            return encodeJson(
                    context,
                    method.equals(HttpMethod.POST)
                            ? ResponseProbe.confirmClientWaits(context.channel())
                                    .thenCompose(channel -> api.callEndpoint(method, path, version, body))
                            : api.callEndpoint(method, path, version, body));
        }
        if (!request.method().equals(HttpMethod.GET)) {
            throw new HttpException(HttpResponseStatus.METHOD_NOT_ALLOWED, "this path accepts only GET");
        }
        return switch (path) {
            case "/metrics" -> metricsPage.renderMetrics();
            case "/reachable" -> CompletableFuture.completedFuture(Dashboard.answerProbe());
            case "/dashboard.json" -> encodeJson(context, dashboard.readModel(jobName));
            default -> CompletableFuture.completedFuture(dashboard.loadAsset(path));
        };
    }

    /** Encodes on the HTTP thread, because {@code result} may complete on the coordinator's event loop. */
    private static CompletableFuture<?> encodeJson(ChannelHandlerContext context, CompletableFuture<?> result) {
        return result.thenApplyAsync(
                value -> value instanceof InputStream content
                        ? new Base64Response(context, content)
                        : Responses.createJsonResponse(HttpResponseStatus.OK, value == null ? Map.of() : value),
                context.executor());
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
        // The message of a TLS error may be a dump of the received bytes.
        LOG.debug(
                "Closing the HTTP connection of {}: {}",
                context.channel().remoteAddress(),
                error.getClass().getName());
        context.close();
    }
}
