package dev.gangway.log.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.runtime.Role;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthorizationException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class AuthorizationTest {
    private static final TopicPartition PARTITION = new TopicPartition("events", 0);

    @Test
    void producerCannotRead() throws Exception {
        try (EndpointFixture fixture = createFixture(Set.of(Role.PRODUCE));
                KafkaProducer<String, String> producer = fixture.createProducer(Map.of());
                KafkaConsumer<String, String> consumer = fixture.createConsumer(Map.of());
                KafkaConsumer<String, String> member = fixture.createConsumer(Map.of("group.id", "group"))) {
            assertThat(producer.send(new ProducerRecord<>("events", "a")).get().offset())
                    .isZero();
            assertThatThrownBy(() -> consumer.endOffsets(List.of(PARTITION)))
                    .isInstanceOf(AuthorizationException.class);
            consumer.assign(List.of(PARTITION));
            consumer.seek(PARTITION, 0);
            member.subscribe(List.of("events"));
            assertThatThrownBy(() -> consumer.poll(Duration.ofSeconds(30))).isInstanceOf(AuthorizationException.class);
            assertThatThrownBy(() -> member.poll(Duration.ofSeconds(30))).isInstanceOf(AuthorizationException.class);
        }
    }

    @Test
    void consumerCannotWrite() throws Exception {
        try (EndpointFixture fixture = createFixture(Set.of(Role.CONSUME));
                KafkaProducer<String, String> producer = fixture.createProducer(Map.of("enable.idempotence", false))) {
            assertThatThrownBy(producer.send(new ProducerRecord<>("events", "a"))::get)
                    .hasCauseInstanceOf(AuthorizationException.class);
            assertThat(fixture.cluster.getStoredCodecIds()).isEmpty();
        }
    }

    @Test
    void onlyAdminChangesTopics() throws Exception {
        try (EndpointFixture fixture = createFixture(Set.of(Role.PRODUCE, Role.CONSUME));
                Admin admin = fixture.createAdmin()) {
            assertThatThrownBy(admin.createTopics(List.of(new NewTopic("new", 1, (short) 1)))
                            .all()::get)
                    .hasCauseInstanceOf(AuthorizationException.class);
            assertThatThrownBy(admin.deleteTopics(List.of("events")).all()::get)
                    .hasCauseInstanceOf(AuthorizationException.class);
            assertThat(admin.listTopics().names().get()).containsExactly("events");
        }
    }

    private static EndpointFixture createFixture(Set<Role> clientRoles) throws IOException {
        EndpointFixture fixture = new EndpointFixture(clientRoles);
        fixture.cluster.addTopic("events", TopicKind.INPUT, 1, 1000);
        return fixture;
    }
}
