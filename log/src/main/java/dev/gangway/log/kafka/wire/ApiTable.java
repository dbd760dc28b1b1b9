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

/** The supported APIs with their handlers. It answers ApiVersions itself. */
public final class ApiTable {
    private static final int MAX_API_VERSIONS_VERSION = 4;

    private final Map<ApiKeys, Api> apis = new EnumMap<>(ApiKeys.class);

    public ApiTable() {
        addHandler(ApiKeys.API_VERSIONS, MAX_API_VERSIONS_VERSION, this::handleApiVersions);
    }

    /** {@code T} must be the request class of {@code key}. */
    @SuppressWarnings("unchecked")
    public <T extends ApiMessage> void addHandler(ApiKeys key, int maxVersion, Consumer<KafkaRequest<T>> handler) {
        apis.put(key, new Api(maxVersion, request -> handler.accept((KafkaRequest<T>) request)));
    }

    boolean supportsVersion(ApiKeys key, short version) {
        Api api = apis.get(key);
        return api != null && version >= key.oldestVersion() && version <= api.maxVersion();
    }

    void dispatchRequest(ApiKeys key, KafkaRequest<?> request) {
        Api api = apis.get(key);
        if (api == null) {
            throw new IllegalArgumentException("api=" + key + " has no handler");
        }
        api.handler().accept(request);
    }

    /** The advertised minimum is 0, because librdkafka would otherwise disable compression and consumer groups. */
    ApiVersionsResponseData describeVersions(Errors error) {
        ApiVersionsResponseData response = new ApiVersionsResponseData().setErrorCode(error.code());
        apis.forEach((key, api) -> response.apiKeys()
                .add(new ApiVersion().setApiKey(key.id).setMinVersion((short) 0).setMaxVersion((short)
                        api.maxVersion())));
        return response;
    }

    private void handleApiVersions(KafkaRequest<ApiVersionsRequestData> request) {
        request.sendResponse(describeVersions(Errors.NONE));
    }

    private record Api(int maxVersion, Consumer<KafkaRequest<?>> handler) {}
}
