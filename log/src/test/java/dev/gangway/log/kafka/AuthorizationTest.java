package dev.gangway.log.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.runtime.tls.CertificateReader;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import javax.security.auth.x500.X500Principal;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.GroupAuthorizationException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class AuthorizationTest {
    private static final TopicPartition PARTITION = new TopicPartition("events", 0);

    @Test
    void producerCannotRead() throws Exception {
        try (EndpointFixture fixture = createFixture("OU=produce");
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

    @ParameterizedTest
    @CsvSource({
        "'OU=consume:card-counts,OU=consume:merchant-counts', true",
        "OU=consume:card-*, false",
        "OU=consume:card-corrections, false"
    })
    void readingCorrectionsNeedsEveryRowTopic(String clientSubject, boolean permitted) throws Exception {
        TopicPartition partition = new TopicPartition("card-corrections", 0);
        try (EndpointFixture fixture = createFixture(clientSubject);
                KafkaConsumer<String, String> consumer = fixture.createConsumer(Map.of())) {
            fixture.cluster.addCorrectionsTopic(partition.topic(), List.of("card-counts", "merchant-counts"));
            consumer.assign(List.of(partition));
            consumer.seek(partition, 0);
            if (permitted) {
                assertThat(consumer.endOffsets(List.of(partition))).containsEntry(partition, 0L);
                assertThat(consumer.poll(Duration.ofMillis(200))).isEmpty();
            } else {
                assertThatThrownBy(() -> consumer.endOffsets(List.of(partition)))
                        .isInstanceOf(AuthorizationException.class);
                assertThatThrownBy(() -> consumer.poll(Duration.ofSeconds(30)))
                        .isInstanceOf(AuthorizationException.class);
            }
        }
    }

    @Test
    void consumerCannotWrite() throws Exception {
        try (EndpointFixture fixture = createFixture("OU=consume");
                KafkaProducer<String, String> producer = fixture.createProducer(Map.of("enable.idempotence", false))) {
            assertThatThrownBy(producer.send(new ProducerRecord<>("events", "a"))::get)
                    .hasCauseInstanceOf(AuthorizationException.class);
            assertThat(fixture.cluster.getStoredCodecIds()).isEmpty();
        }
    }

    /** After a pause of the node, such a report would hold the watermark. */
    @ParameterizedTest
    @CsvSource({"OU=consume, 0", "OU=produce, 1"})
    void closeIsReportedOnlyForAClientThatMayProduce(String clientSubject, int expectedCount) throws Exception {
        EndpointFixture fixture = createFixture(clientSubject);
        try (fixture;
                Socket socket = new Socket(
                        fixture.getAddress(0).host(), fixture.getAddress(0).port())) {
            // A frame without a header.
            socket.getOutputStream().write(new byte[] {0, 0, 0, 1, 0});
            assertThat(socket.getInputStream().read()).isEqualTo(-1);
        }

        assertThat(fixture.cluster.getClientCloseCount()).isEqualTo(expectedCount);
    }

    @Test
    void onlyAdminChangesTopics() throws Exception {
        try (EndpointFixture fixture = createFixture("OU=produce+OU=consume");
                Admin admin = fixture.createAdmin()) {
            assertThatThrownBy(admin.createTopics(List.of(new NewTopic("new", 1, (short) 1)))
                            .all()::get)
                    .hasCauseInstanceOf(AuthorizationException.class);
            assertThatThrownBy(admin.deleteTopics(List.of("events")).all()::get)
                    .hasCauseInstanceOf(AuthorizationException.class);
            assertThat(admin.listTopics().names().get()).containsExactly("events");
        }
    }

    @Test
    void topicPermissionsCoverOnlyTheirTopics() throws Exception {
        TopicPartition permitted = new TopicPartition("counts", 0);
        try (EndpointFixture fixture = createFixture("OU=produce:counts,OU=consume:count*");
                KafkaProducer<String, String> producer = fixture.createProducer(Map.of());
                KafkaConsumer<String, String> consumer = fixture.createConsumer(Map.of())) {
            fixture.cluster.addTopic("counts", TopicKind.INPUT, 1, 1000);
            producer.send(new ProducerRecord<>("counts", "a")).get();
            consumer.assign(List.of(permitted));
            assertThat(EndpointFixture.pollRecords(consumer, 1))
                    .extracting(ConsumerRecord::value)
                    .containsExactly("a");

            assertThatThrownBy(producer.send(new ProducerRecord<>("events", "b"))::get)
                    .hasCauseInstanceOf(TopicAuthorizationException.class);
            assertThatThrownBy(() -> consumer.endOffsets(List.of(PARTITION)))
                    .isInstanceOf(TopicAuthorizationException.class);
            consumer.assign(List.of(PARTITION));
            consumer.seek(PARTITION, 0);
            assertThatThrownBy(() -> EndpointFixture.pollRecords(consumer, 1))
                    .isInstanceOf(TopicAuthorizationException.class);
        }
    }

    @Test
    void restrictedConsumerCommitsOnlyItsTopicsInItsGroups() throws Exception {
        TopicPartition permitted = new TopicPartition("counts", 0);
        OffsetAndMetadata offset = new OffsetAndMetadata(0);
        try (EndpointFixture fixture = createFixture("OU=consume:counts,OU=group:fraud-*");
                KafkaConsumer<String, String> member = fixture.createConsumer(Map.of("group.id", "fraud-1"));
                KafkaConsumer<String, String> nonMember = fixture.createConsumer(Map.of("group.id", "billing"))) {
            fixture.cluster.addTopic("counts", TopicKind.INPUT, 1, 1000);
            member.commitSync(Map.of(permitted, offset));
            assertThat(member.committed(Set.of(permitted))).containsEntry(permitted, offset);

            assertThatThrownBy(() -> member.commitSync(Map.of(PARTITION, offset)))
                    .isInstanceOf(TopicAuthorizationException.class);
            assertThatThrownBy(() -> member.committed(Set.of(PARTITION)))
                    .isInstanceOf(TopicAuthorizationException.class);
            assertThatThrownBy(() -> nonMember.commitSync(Map.of(permitted, offset)))
                    .isInstanceOf(GroupAuthorizationException.class);
        }
    }

    private static EndpointFixture createFixture(String clientSubject) throws IOException {
        EndpointFixture fixture =
                new EndpointFixture(CertificateReader.readPermissions(new X500Principal(clientSubject)));
        fixture.cluster.addTopic("events", TopicKind.INPUT, 1, 1000);
        return fixture;
    }
}
