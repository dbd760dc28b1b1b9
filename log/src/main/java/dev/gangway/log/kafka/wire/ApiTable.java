package dev.gangway.log.kafka.wire;

import java.util.EnumMap;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ApiVersionsResponseData.ApiVersion;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;

/**
 * The supported APIs with their handlers. It answers ApiVersions itself.
 *
 * <p>An API is served in every stable version that kafka-clients defines. WireProtocolTest lists the highest ones, so
 * that an upgrade of that library adds none without a review of its handler.
 */
public final class ApiTable {
    private final Map<ApiKeys, Consumer<KafkaRequest<?>>> handlers = new EnumMap<>(ApiKeys.class);

    public ApiTable() {
        addHandler(ApiKeys.API_VERSIONS, this::handleApiVersions);
    }

    /** {@code T} must be the request class of {@code key}. */
    @SuppressWarnings("unchecked")
    public <T extends ApiMessage> void addHandler(ApiKeys key, Consumer<KafkaRequest<T>> handler) {
        handlers.put(key, request -> handler.accept((KafkaRequest<T>) request));
    }

    boolean supportsVersion(ApiKeys key, short version) {
        return handlers.containsKey(key) && version >= findOldestVersion(key) && version <= key.latestVersion(false);
    }

    void dispatchRequest(ApiKeys key, KafkaRequest<?> request) {
        Consumer<KafkaRequest<?>> handler = handlers.get(key);
        if (handler == null) {
            throw new IllegalArgumentException("api=" + key + " has no handler");
        }
        handler.accept(request);
    }

    private static short findOldestVersion(ApiKeys key) {
        return LegacyProduce.isLegacy(key, (short) 0) ? 0 : key.oldestVersion();
    }

    ApiVersionsResponseData describeVersions(Errors error) {
        ApiVersionsResponseData response = new ApiVersionsResponseData().setErrorCode(error.code());
        for (ApiKeys key : handlers.keySet()) {
            response.apiKeys()
                    .add(new ApiVersion()
                            .setApiKey(key.id)
                            .setMinVersion(findOldestVersion(key))
                            .setMaxVersion(key.latestVersion(false)));
        }
        return response;
    }

    private void handleApiVersions(KafkaRequest<ApiVersionsRequestData> request) {
        ApiVersionsRequestData body = request.getBody();
        request.getClientView().setSoftware(body.clientSoftwareName(), body.clientSoftwareVersion());
        request.getClientView().recordHandshake(request.getVersion(), request.getCorrelationId());
        request.sendResponse(describeVersions(Errors.NONE));
    }
}
