package dev.gangway.systemtests.support;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.network.RequestConvertToJson;

/** Sends the requests of admin-requests.txt on one connection, and records each field of the responses. */
public final class AdminScript {
    private static final Path SCRIPT_FILE = Path.of("src/test/resources/admin-requests.txt");
    private static final ObjectMapper MAPPER = JsonMapper.builder()
            .enable(JsonReadFeature.ALLOW_UNQUOTED_FIELD_NAMES, JsonReadFeature.ALLOW_SINGLE_QUOTES)
            .visibility(PropertyAccessor.ALL, Visibility.NONE)
            .visibility(PropertyAccessor.FIELD, Visibility.ANY)
            .addModule(new SimpleModule().addDeserializer(Uuid.class, new JsonDeserializer<>() {
                @Override
                public Uuid deserialize(JsonParser parser, DeserializationContext context) throws IOException {
                    return Uuid.fromString(parser.getText());
                }
            }))
            .build();
    private static final Pattern VARIABLE = Pattern.compile("\\$\\{(.+?)}");

    /** Their values differ between any two clusters, so only their presence is recorded. */
    private static final Pattern INSTANCE_FIELD = Pattern.compile(
            ".*/(errorMessage|topicId|clusterId|port|memberId|leader|generationId|controllerId|nodeId|brokerId|leaderId|replicaNodes/0|isrNodes/0)");

    /** The fields that identify an element of a list, whose order is unspecified. */
    private static final List<String> KEY_FIELDS = List.of("name", "resourceName", "groupId", "key", "partitionIndex");

    private final Map<String, String> fields = new TreeMap<>();

    private AdminScript() {}

    /** Returns the values by path. A path begins with the request's label. */
    public static Map<String, String> recordResponses(String address) throws Exception {
        AdminScript script = new AdminScript();
        try (Socket socket = connect(address)) {
            for (String line : Files.readAllLines(SCRIPT_FILE)) {
                if (!line.isBlank() && !line.startsWith("#")) {
                    script.executeLine(socket, line.split(" +", 4));
                }
            }
        }
        script.fields.replaceAll((path, value) ->
                INSTANCE_FIELD.matcher(path).matches() && !value.matches("null|-1|A{22}|") ? "present" : value);
        return script.fields;
    }

    private static Socket connect(String address) throws Exception {
        new KafkaClients(address).createTopic("ready", 1);
        String[] parts = address.split(":", 2);
        return new Socket(parts[0], Integer.parseInt(parts[1]));
    }

    /** A label may end with {@code ?REGEX}. The request is then repeated until its response matches. */
    private void executeLine(Socket socket, String[] columns) {
        String[] label = columns[0].split("\\?", 2);
        ApiKeys key = ApiKeys.valueOf(columns[1]);
        short version = columns[2].equals("latest") ? key.latestVersion(false) : Short.parseShort(columns[2]);
        String body = VARIABLE.matcher(columns[3]).replaceAll(match -> fields.get(match.group(1)));
        JsonNode response = Waiting.waitUntil(
                () -> sendRequest(socket, new RequestHeader(key, version, "script", 0), body),
                candidate -> label.length == 1
                        || Pattern.compile(label[1])
                                .matcher(candidate.toString())
                                .find());
        recordFields(label[0], response);
    }

    private static JsonNode sendRequest(Socket socket, RequestHeader header, String body) throws IOException {
        ApiMessage request =
                MAPPER.readValue(body, header.apiKey().messageType.newRequest().getClass());
        byte[] frame = Utils.toArray(
                RequestUtils.serialize(header.data(), header.headerVersion(), request, header.apiVersion()));
        socket.getOutputStream()
                .write(ByteBuffer.allocate(Integer.BYTES + frame.length)
                        .putInt(frame.length)
                        .put(frame)
                        .array());
        DataInputStream input = new DataInputStream(socket.getInputStream());
        ByteBuffer response = ByteBuffer.wrap(input.readNBytes(input.readInt()));
        return RequestConvertToJson.response(AbstractResponse.parseResponse(response, header), header.apiVersion());
    }

    private void recordFields(String path, JsonNode node) {
        if (node.isObject()) {
            node.properties().forEach(field -> recordFields(path + "/" + field.getKey(), field.getValue()));
        } else if (node.isArray()) {
            fields.put(path + "/size", Integer.toString(node.size()));
            for (int index = 0; index < node.size(); index++) {
                JsonNode element = node.get(index);
                String key = KEY_FIELDS.stream()
                        .filter(element::hasNonNull)
                        .map(name -> element.get(name).asText())
                        .findFirst()
                        .orElse(Integer.toString(index));
                recordFields(path + "/" + key, element);
            }
        } else {
            fields.put(
                    path,
                    path.endsWith("rrorCode")
                            ? Errors.forCode(node.shortValue()).name()
                            : node.asText());
        }
    }
}
