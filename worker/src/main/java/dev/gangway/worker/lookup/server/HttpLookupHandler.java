package dev.gangway.worker.lookup.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.gangway.worker.lookup.LookupError;
import dev.gangway.worker.lookup.LookupRequest;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.net.URLDecoder;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Serves {@code GET /api/v1/lookups/OUTPUT/KEY} with one object, and {@code GET /api/v1/lookups/OUTPUT?key=A&key=B} with an array. */
@SuppressWarnings("FutureReturnValueIgnored") // A failure closes the channel.
final class HttpLookupHandler extends SimpleChannelInboundHandler<HttpObject> {
    private static final int MAX_REQUEST_LINE_BYTES = 16 << 10;
    private static final Pattern ROUTE = Pattern.compile("/api/v1/lookups/([^/]+)(?:/(.*))?");
    private static final List<String> PARAMETER_NAMES = List.of("key", "min_window_end", "timeout_ms");
    private static final Pattern PORT_SUFFIX = Pattern.compile(":[0-9]*$");
    private static final long DEFAULT_WAIT_MS = 1_000;

    private final ClientConnection client;

    HttpLookupHandler(ClientConnection client) {
        this.client = client;
    }

    static HttpDecoderConfig createDecoderConfig() {
        return new HttpDecoderConfig().setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
        if (message.decoderResult().isFailure()) {
            replyError(
                    HttpResponseStatus.BAD_REQUEST,
                    "malformed HTTP, or a request line of over " + MAX_REQUEST_LINE_BYTES + " bytes",
                    false);
            client.closeAfterResponses();
        } else if (message instanceof HttpRequest request) {
            boolean keepAlive = HttpUtil.isKeepAlive(request);
            try {
                handleRequest(request, keepAlive);
            } catch (IllegalArgumentException e) {
                replyError(
                        HttpResponseStatus.BAD_REQUEST,
                        "min_window_end and timeout_ms must be integers, and the URL must be percent-encoded",
                        keepAlive);
            }
            client.addSubmittedBytes(request.uri().length());
            if (!keepAlive) {
                client.closeAfterResponses();
            }
        }
    }

    private void handleRequest(HttpRequest request, boolean keepAlive) {
        var uri = new QueryStringDecoder(request.uri(), ISO_8859_1, true, MAX_REQUEST_LINE_BYTES, true);
        Matcher route = ROUTE.matcher(uri.rawPath());
        List<String> keys = uri.parameters().getOrDefault("key", List.of());
        if (isReboundRequest(request)) {
            replyError(HttpResponseStatus.FORBIDDEN, "the Host header must be localhost or an IP address", keepAlive);
        } else if (!route.matches()) {
            replyError(
                    HttpResponseStatus.NOT_FOUND,
                    "expected /api/v1/lookups/OUTPUT/KEY, or /api/v1/lookups/OUTPUT?key=KEY",
                    keepAlive);
        } else if (!request.method().equals(HttpMethod.GET)) {
            replyError(HttpResponseStatus.METHOD_NOT_ALLOWED, "a lookup is a GET request", keepAlive);
        } else if (!PARAMETER_NAMES.containsAll(uri.parameters().keySet())
                || keys.isEmpty() == (route.group(2) == null)) {
            replyError(
                    HttpResponseStatus.BAD_REQUEST,
                    "expected the key either in the path or as a parameter, and no parameter but " + PARAMETER_NAMES,
                    keepAlive);
        } else {
            boolean isArray = route.group(2) == null;
            long minWindowEnd = readParameter(uri, "min_window_end", LookupRequest.ANY_WINDOW_END);
            // ISO 8859-1 keeps the bytes, so that invalid UTF-8 is refused instead of replaced.
            var lookups = new LookupRequest(
                    (isArray ? keys : List.of(URLDecoder.decode(route.group(2).replace("+", "%2B"), ISO_8859_1)))
                            .stream()
                                    .map(key -> new LookupRequest.StageKey(route.group(1), key.getBytes(ISO_8859_1)))
                                    .toList(),
                    minWindowEnd,
                    readParameter(
                            uri, "timeout_ms", minWindowEnd == LookupRequest.ANY_WINDOW_END ? 0 : DEFAULT_WAIT_MS));
            client.submitRequest(
                    lookups,
                    answers -> writeResponse(
                            HttpResponseStatus.OK,
                            isArray ? joinAnswers(answers) : Unpooled.wrappedBuffer(answers.get(0)),
                            keepAlive),
                    error -> writeError(selectStatus(error.kind()), error.message(), keepAlive));
        }
    }

    /** Whether a web page may have pointed its own DNS name at a port that only its browser's host can reach. */
    private boolean isReboundRequest(HttpRequest request) {
        Channel channel = client.getChannel();
        String host = PORT_SUFFIX
                .matcher(request.headers().get(HttpHeaderNames.HOST, "localhost"))
                .replaceFirst("");
        return channel.pipeline().get(SslHandler.class) == null
                && ((InetSocketAddress) channel.parent().localAddress())
                        .getAddress()
                        .isLoopbackAddress()
                && !host.equalsIgnoreCase("localhost")
                && NetUtil.createByteArrayFromIpAddressString(host) == null;
    }

    private static long readParameter(QueryStringDecoder uri, String name, long defaultValue) {
        List<String> values = uri.parameters().get(name);
        return values == null ? defaultValue : Long.parseLong(values.get(0));
    }

    private static ByteBuf joinAnswers(List<byte[]> answers) {
        ByteBuf array = Unpooled.buffer();
        answers.forEach(
                answer -> array.writeByte(array.isReadable() ? ',' : '[').writeBytes(answer));
        return array.writeByte(']');
    }

    private static HttpResponseStatus selectStatus(LookupError.Kind kind) {
        return switch (kind) {
            case INVALID -> HttpResponseStatus.BAD_REQUEST;
            case NOT_FOUND -> HttpResponseStatus.NOT_FOUND;
            case FORBIDDEN -> HttpResponseStatus.FORBIDDEN;
            case UNAVAILABLE -> HttpResponseStatus.SERVICE_UNAVAILABLE;
            case OVERLOADED -> HttpResponseStatus.TOO_MANY_REQUESTS;
        };
    }

    private void replyError(HttpResponseStatus status, String message, boolean keepAlive) {
        client.runInOrder(() -> writeError(status, message, keepAlive));
    }

    private void writeError(HttpResponseStatus status, String message, boolean keepAlive) {
        client.getChannel().write(createErrorResponse(status, message, keepAlive));
    }

    private void writeResponse(HttpResponseStatus status, ByteBuf body, boolean keepAlive) {
        client.getChannel().write(createResponse(status, body, keepAlive));
    }

    static FullHttpResponse createErrorResponse(HttpResponseStatus status, String message, boolean keepAlive) {
        String body =
                JsonNodeFactory.instance.objectNode().put("message", message).toString();
        return createResponse(status, Unpooled.copiedBuffer(body, UTF_8), keepAlive);
    }

    private static FullHttpResponse createResponse(HttpResponseStatus status, ByteBuf body, boolean keepAlive) {
        FullHttpResponse response = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, body);
        response.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON)
                .setInt(HttpHeaderNames.CONTENT_LENGTH, body.readableBytes())
                .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
                .set(HttpHeaderNames.CONNECTION, keepAlive ? HttpHeaderValues.KEEP_ALIVE : HttpHeaderValues.CLOSE)
                .set("x-content-type-options", "nosniff");
        return response;
    }
}
