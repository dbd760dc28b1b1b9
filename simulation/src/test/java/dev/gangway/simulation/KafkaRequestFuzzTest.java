package dev.gangway.simulation;

import static dev.gangway.simulation.RecoveryFixture.TOPIC;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.runtime.Address;
import dev.gangway.runtime.Connection;
import dev.gangway.runtime.Environment;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.protocol.types.BoundField;
import org.apache.kafka.common.protocol.types.Schema;
import org.apache.kafka.common.protocol.types.Struct;
import org.apache.kafka.common.protocol.types.TaggedFields;
import org.apache.kafka.common.protocol.types.Type;
import org.apache.kafka.common.record.MemoryRecords;
import org.apache.kafka.common.record.SimpleRecord;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * Well-formed requests of every advertised API and version, with random fields, to the production log nodes and
 * coordinators. An exception in any node fails the simulation.
 */
class KafkaRequestFuzzTest {
    private final Random random = new Random(Long.getLong("fuzzSeed", 1));
    private final RecoveryFixture fixture = new RecoveryFixture(3);
    private final Environment client =
            fixture.simulator.addHost("client").start().createEnvironment();
    private final List<Address> addresses = fixture.cluster.getLogNodes().stream()
            .map(fixture.cluster::startKafkaEndpoint)
            .toList();
    private final Set<ApiKeys> advertisedApis = EnumSet.of(ApiKeys.API_VERSIONS);
    private final Set<ApiKeys> answeredApis = EnumSet.noneOf(ApiKeys.class);

    /** By field name, the values that pass validation. Responses add the ids. */
    private final Map<String, Object> validValues = new HashMap<>(
            Map.of("session_timeout_ms", 60_000, "index", 0, "partition", 0, "partition_index", 0, "acks", (short) -1));

    @Test
    void noRequestHaltsANode() {
        for (int round = 0; round < Integer.getInteger("fuzzRounds", 10_000); round++) {
            if (round % 100 == 0 && !fixture.listTopicNames().contains(TOPIC)) {
                // A fuzzed deletion that is still pending may remove the topic before its creation is answered.
                fixture.callAdmin((service, id) -> service.createTopic(
                                new AdminRequest.CreateTopic(id, TOPIC, 2, null, null, null))
                        .handle((topic, error) -> true));
            }
            ApiKeys api = selectValue(advertisedApis.toArray(ApiKeys[]::new));
            sendRequest(api, (short) random.nextInt(api.oldestVersion(), api.latestVersion(false) + 1));
            fixture.simulator.runFor(Duration.ofMillis(5));
        }
        fixture.runForSeconds(5);
        if (!fixture.listTopicNames().contains(TOPIC)) {
            fixture.createTopic(TOPIC);
        }
        fixture.createTopic("created-afterwards");

        assertThat(answeredApis).contains(ApiKeys.PRODUCE).isEqualTo(advertisedApis);
        assertThat(fixture.getStatus().shards()).allMatch(shard -> shard.available());
    }

    private void sendRequest(ApiKeys api, short version) {
        RequestHeader header = new RequestHeader(api, version, selectValue("client", null), 1);
        Struct body = createStruct(api.messageType.requestSchemas()[version]);
        ByteBuffer bodyBytes = ByteBuffer.allocate(body.sizeOf());
        body.writeTo(bodyBytes);
        Connection connection = client.network()
                .connect(addresses.get(random.nextInt(addresses.size())), new Connection.Listener() {
                    @Override
                    public void onFrame(ByteBuf frame) {
                        answeredApis.add(api);
                        recordIds(AbstractResponse.parseResponse(ByteBuffer.wrap(ByteBufUtil.getBytes(frame)), header)
                                .data());
                    }

                    @Override
                    public void onClose() {}
                });
        connection.sendFrame(Unpooled.copiedBuffer(
                MessageUtil.toByteBufferAccessor(header.data(), header.headerVersion())
                        .buffer(),
                bodyBytes.flip()));
        fixture.simulator.scheduleAction(Duration.ofMillis(selectValue(1, 1_000, 1_000, 1_000)), connection::close);
    }

    private void recordIds(ApiMessage response) {
        if (response instanceof ApiVersionsResponseData versions) {
            versions.apiKeys().forEach(api -> advertisedApis.add(ApiKeys.forId(api.apiKey())));
        } else if (response instanceof JoinGroupResponseData join
                && !join.memberId().isEmpty()) {
            validValues.put("member_id", join.memberId());
            validValues.put("generation_id", join.generationId());
            validValues.put("generation_id_or_member_epoch", join.generationId());
        } else if (response instanceof MetadataResponseData metadata) {
            metadata.topics().stream()
                    .filter(topic ->
                            TOPIC.equals(topic.name()) && !topic.topicId().equals(Uuid.ZERO_UUID))
                    .forEach(topic -> validValues.put("topic_id", topic.topicId()));
        }
    }

    private Struct createStruct(Schema schema) {
        Struct struct = new Struct(schema);
        for (BoundField field : schema.fields()) {
            Object value = createValue(field.def.type);
            Object valid = validValues.get(field.def.name);
            struct.set(field, valid != null && random.nextInt(4) > 0 ? valid : value);
        }
        return struct;
    }

    private @Nullable Object createValue(Type type) {
        if (type instanceof TaggedFields) {
            return new TreeMap<Integer, Object>();
        } else if (type.isNullable() && random.nextBoolean()) {
            return null;
        } else if (type instanceof Schema schema) {
            return createStruct(schema);
        } else if (type.isArray()) {
            return Stream.generate(() -> createValue(type.arrayElementType().orElseThrow()))
                    .limit(selectValue(0, 1, 1, 2, 3))
                    .toArray();
        }
        long number = selectValue(
                0L,
                0L,
                1L,
                1L,
                -1L,
                -1L,
                -2L,
                -3L,
                3L,
                1L << 20,
                (long) Integer.MAX_VALUE,
                (long) Integer.MIN_VALUE,
                Long.MAX_VALUE,
                Long.MIN_VALUE);
        return switch (type.toString().replaceAll("COMPACT_|NULLABLE_", "")) {
            case "BOOLEAN" -> random.nextBoolean();
            case "INT8" -> (byte) number;
            case "INT16" -> (short) number;
            case "INT32" -> (int) number;
            case "INT64" -> number;
            case "UUID" -> selectValue(Uuid.ZERO_UUID, new Uuid(number, number));
            case "STRING" ->
                random.nextBoolean()
                        ? TOPIC
                        : selectValue("", "", "other", "retention.ms", "-1", "\0é", "x".repeat(Short.MAX_VALUE));
            case "BYTES" -> ByteBuffer.wrap(selectValue("", "{\"host\":1}").getBytes(UTF_8));
            case "RECORDS" ->
                selectValue(
                        MemoryRecords.EMPTY,
                        MemoryRecords.withIdempotentRecords(
                                Compression.NONE,
                                number & Long.MAX_VALUE,
                                (short) random.nextInt(2),
                                selectValue(0, 1, Integer.MAX_VALUE),
                                new SimpleRecord(number & Long.MAX_VALUE, new byte[1])));
            default -> throw new IllegalArgumentException("type=" + type + " has no generator");
        };
    }

    @SafeVarargs
    private <T> T selectValue(T... values) {
        return values[random.nextInt(values.length)];
    }
}
