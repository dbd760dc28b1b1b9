package dev.gangway.log.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.log.node.PartitionService;
import dev.gangway.runtime.Address;
import dev.gangway.runtime.Environment;
import dev.gangway.runtime.EventLoop;
import dev.gangway.runtime.Permissions;
import dev.gangway.runtime.netty.NettyRuntime;
import dev.gangway.testsupport.TestPorts;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** Three Kafka endpoints on loopback sockets, over one {@link InMemoryCluster}. */
final class EndpointFixture implements AutoCloseable {
    final InMemoryCluster cluster = new InMemoryCluster();

    private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
    private final List<NettyRuntime> runtimes = new ArrayList<>();
    private final List<Address> addresses = new ArrayList<>();
    private final List<EventLoop> loops = new ArrayList<>();
    private final CompletableFuture<Void> closing = new CompletableFuture<>();

    EndpointFixture() throws IOException {
        this(Permissions.ALL);
    }

    EndpointFixture(Permissions clientPermissions) throws IOException {
        for (int index = 0; index < 3; index++) {
            NettyRuntime runtime = new NettyRuntime(null, fatalErrors::add);
            Environment environment = RestrictedNetwork.restrictPermissions(
                    runtime.createEnvironment("log-" + index, 1), clientPermissions);
            Address address = new Address("127.0.0.1", TestPorts.allocatePort());
            PartitionService service = cluster.addNode("log-" + index, address, environment.loop());
            KafkaEndpoint endpoint = new KafkaEndpoint("log-" + index, address, environment, service);
            CompletableFuture.runAsync(endpoint::start, environment.loop()::executeTask)
                    .join();
            runtimes.add(runtime);
            addresses.add(address);
            loops.add(environment.loop());
        }
    }

    String getBootstrapServers() {
        return addresses.stream().map(Address::toString).collect(Collectors.joining(","));
    }

    void stopNode(int brokerId) {
        runtimes.get(brokerId).close();
        cluster.setAlive(brokerId, false);
    }

    /** The node's connections stay open, and get no answer. */
    void pauseNode(int brokerId) {
        CompletableFuture<Void> paused = new CompletableFuture<>();
        loops.get(brokerId).executeTask(() -> {
            paused.complete(null);
            closing.join();
        });
        paused.join();
        cluster.setAlive(brokerId, false);
    }

    Address getAddress(int brokerId) {
        return addresses.get(brokerId);
    }

    KafkaProducer<String, String> createProducer(Map<String, Object> overrides) {
        return new KafkaProducer<>(createConfig(overrides), new StringSerializer(), new StringSerializer());
    }

    KafkaConsumer<String, String> createConsumer(Map<String, Object> overrides) {
        Map<String, Object> config = createConfig(overrides);
        config.putIfAbsent("auto.offset.reset", "earliest");
        return new KafkaConsumer<>(config, new StringDeserializer(), new StringDeserializer());
    }

    Admin createAdmin() {
        return Admin.create(createConfig(Map.of()));
    }

    static List<ConsumerRecord<String, String>> pollRecords(KafkaConsumer<String, String> consumer, int recordCount) {
        List<ConsumerRecord<String, String>> records = new ArrayList<>();
        while (records.size() < recordCount) {
            consumer.poll(Duration.ofMillis(100)).forEach(records::add);
        }
        return records;
    }

    @Override
    public void close() {
        closing.complete(null);
        runtimes.forEach(NettyRuntime::close);
        assertThat(fatalErrors).isEmpty();
    }

    private Map<String, Object> createConfig(Map<String, Object> overrides) {
        Map<String, Object> config = new HashMap<>(overrides);
        config.put("bootstrap.servers", getBootstrapServers());
        return config;
    }
}
