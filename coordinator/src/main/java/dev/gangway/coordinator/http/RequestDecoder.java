package dev.gangway.coordinator.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import dev.gangway.protocol.admin.AdminError;
import dev.gangway.protocol.admin.AdminException;
import dev.gangway.protocol.admin.AdminJson;
import dev.gangway.protocol.admin.AdminRequest;
import java.io.IOException;
import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the body of one command. The coordinator trusts its types, so a null is accepted only where it is declared.
 */
final class RequestDecoder {
    private static final ObjectMapper MAPPER = AdminJson.createMapper()
            .enable(
                    DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES,
                    DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES,
                    DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

    private final byte[] body;

    RequestDecoder(byte[] body) {
        this.body = body;
    }

    <T extends AdminRequest> T decodeRequest(Class<T> type) {
        try {
            T request = MAPPER.readValue(body, type);
            checkPresent(request, "body");
            return request;
        } catch (JsonMappingException e) {
            String field = e.getPath().stream()
                    .map(JsonMappingException.Reference::getFieldName)
                    .filter(Objects::nonNull)
                    .map(name -> "." + name)
                    .collect(Collectors.joining());
            String remedy = field.startsWith(".spec.")
                    ? "; print the spec again with `gangway job validate --json` of the cluster's release"
                    : "";
            throw new AdminException(
                    AdminError.Kind.INVALID, "body" + field + " is missing, unknown or invalid" + remedy);
        } catch (IOException e) {
            throw new AdminException(AdminError.Kind.INVALID, "the body is not valid JSON");
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }

    private static void checkPresent(@Nullable Object value, String path) throws ReflectiveOperationException {
        if (value == null) {
            throw new AdminException(AdminError.Kind.INVALID, path + " is missing");
        }
        if (value instanceof String text && !UTF_8.newEncoder().canEncode(text)) {
            throw new AdminException(AdminError.Kind.INVALID, path + " has an unpaired UTF-16 surrogate");
        } else if (value instanceof List<?> elements) {
            for (Object element : elements) {
                checkPresent(element, path + "[]");
            }
        } else if (value instanceof Record) {
            for (RecordComponent component : value.getClass().getRecordComponents()) {
                Object field = component.getAccessor().invoke(value);
                if (field != null || !component.getAnnotatedType().isAnnotationPresent(Nullable.class)) {
                    checkPresent(
                            field,
                            path + "."
                                    + new PropertyNamingStrategies.SnakeCaseStrategy().translate(component.getName()));
                }
            }
        }
    }
}
