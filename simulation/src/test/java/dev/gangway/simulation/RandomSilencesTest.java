package dev.gangway.simulation;

import static dev.gangway.simulation.scenario.Choices.chooseInt;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.coordinator.metadata.FormerRules;
import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.SourceBuilder;
import dev.gangway.simulatedruntime.SimulatedHost;
import dev.gangway.simulatedruntime.SimulatedNetwork;
import dev.gangway.simulatedruntime.Simulator;
import dev.gangway.simulation.client.FailoverProducer;
import dev.gangway.simulation.client.FailoverProducer.Pattern;
import dev.gangway.simulation.client.History;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Silences log nodes under stock producers, and asserts both bounds of docs/kafka-clients.md: no record is late, and results wait no
 * longer than the table says for those producers. Consecutive seeds cover each pair of a fault and a kind of client.
 */
@Execution(ExecutionMode.CONCURRENT)
class RandomSilencesTest {
    private static final String TOPIC = RecoveryFixture.TOPIC;
    private static final long REDIRECT_LIMIT_MS = 15_000;
    private static final long CATCH_UP_LIMIT_MS = 60_000;
    private static final long FAILOVER_TIMEOUT_MS = 75_000;

    /** A single refusal or leader change delays results for less. */
    private static final long MAX_PROMPT_LAG_MS = 5_000;

    private enum Fault {
        POWER_LOSS,
        ZONE_LOSS,
        REBOOT,
        PAUSE,
        PEER_CUT,
        PACKET_LOSS,
        ALL_HOSTS_REBOOT
    }

    private enum Clients {
        JAVA,
        IDEMPOTENT_LIBRDKAFKA,
        DEFAULT_LIBRDKAFKA,
        MIXED
    }

    private final Set<SimulatedHost> unreachableHosts = new HashSet<>();
    private final List<FailoverProducer.Settings> producerSettings = new ArrayList<>();
    private final List<FailoverProducer> producers = new ArrayList<>();
    private Simulator simulator;
    private RandomGenerator random;
    private RecoveryFixture fixture;
    private long outageMs;

    static LongStream listSeeds() {
        long firstSeed = Long.getLong("gangway.silenceFirstSeed", 14);
        return LongStream.range(firstSeed, firstSeed + Long.getLong("gangway.silenceSeedCount", 7));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void noRecordIsLateAndNoStallExceedsItsLimit(long seed) {
        simulator = new Simulator(seed);
        random = new SplittableRandom(seed);
        Fault fault = Fault.values()[(int) (seed % Fault.values().length)];
        Clients clients = Clients.values()[(int) (seed % Clients.values().length)];
        int logNodeCount = fault == Fault.ZONE_LOSS ? 6 : chooseInt(random, 3, 3, 4);
        // The rules for simultaneous silences and for Java's retries need cluster version 8.
        boolean isBeforeFinalization =
                seed % 3 == 0 && fault != Fault.ZONE_LOSS && clients != Clients.JAVA && clients != Clients.MIXED;
        startJob(logNodeCount, chooseInt(random, 2, 6, 2 * logNodeCount, 4 * logNodeCount), isBeforeFinalization);
        startProducers(clients);
        fixture.runForSeconds(15);
        Set<String> formerLeaderIds = findLeaderIds();

        long faultMs = simulator.getCurrentTimeMs();
        injectFault(fault, random.nextInt(3));
        fixture.runForSeconds(3);
        boolean hasNewLeader = !formerLeaderIds.containsAll(findLeaderIds());
        boolean hasLostSeveralLeaders = formerLeaderIds.stream()
                                .filter(nodeId -> !findLeaderIds().contains(nodeId))
                                .count()
                        > 1
                && fault == Fault.ZONE_LOSS;
        long limitMs = computeLimitMs(fault, clients, formerLeaderIds.size(), hasNewLeader, hasLostSeveralLeaders);
        long catchUpMs = 0;
        long maxLagMs = 0;
        while (simulator.getCurrentTimeMs() < faultMs + Math.max(limitMs, CATCH_UP_LIMIT_MS) + 3_000) {
            fixture.runForSeconds(1);
            long lagMs = simulator.getCurrentTimeMs()
                    - fixture.getJob(RecoveryFixture.JOB).committedWatermark();
            maxLagMs = Math.max(maxLagMs, lagMs);
            catchUpMs = lagMs > MAX_PROMPT_LAG_MS ? simulator.getCurrentTimeMs() - faultMs : catchUpMs;
        }

        String description = "fault=%s logNodeCount=%d partitionCount=%d outageMs=%d producers=%s"
                .formatted(
                        fault,
                        logNodeCount,
                        fixture.cluster.getTopic(TOPIC).partitionCount(),
                        outageMs,
                        producerSettings);
        assertThat(producers).as(description).allMatch(producer -> producer.findWaitMs() < MAX_PROMPT_LAG_MS);
        assertThat(listLateRecords()).as(description).isEmpty();
        assertThat(maxLagMs).as("maxLagMs with " + description).isLessThan(limitMs);
        assertThat(catchUpMs).as("catchUpMs with " + description).isLessThan(limitMs);
    }

    static LongStream listSporadicSeeds() {
        long firstSeed = Long.getLong("gangway.silenceFirstSeed", 0);
        return LongStream.range(firstSeed, firstSeed + Long.getLong("gangway.silenceSeedCount", 6));
    }

    /** The producer's last record precedes {@code failover_timeout} by a request timeout, so each retry precedes it too. */
    @ParameterizedTest
    @MethodSource("listSporadicSeeds")
    void noRecordOfASporadicJavaProducerIsLate(long seed) {
        simulator = new Simulator(seed);
        random = new SplittableRandom(seed);
        Fault fault = List.of(Fault.POWER_LOSS, Fault.ZONE_LOSS, Fault.REBOOT).get((int) (seed % 3));
        int partitionCount = 12;
        startJob(fault == Fault.ZONE_LOSS ? 6 : 3, partitionCount, false);
        var settings = new FailoverProducer.Settings(1, true, true, 30_000, Pattern.SPORADIC, 0, 0);
        var producer = new FailoverProducer(fixture.cluster, TOPIC, settings, unreachableHosts);
        for (int round = 0; round < 2; round++) {
            IntStream.range(0, partitionCount).forEach(producer::sendRecord);
            fixture.runForSeconds(random.nextInt(2, 20));
        }

        int index = random.nextInt(3);
        TopicInfo topic = fixture.cluster.getTopic(TOPIC);
        List<String> failedIds = List.of(
                fixture.getLogNode(index).getName(),
                fixture.getLogNode(fault == Fault.ZONE_LOSS ? index + 3 : index).getName());
        int[] movedPartitions = IntStream.range(0, partitionCount)
                .filter(partition -> failedIds.contains(
                        fixture.cluster.getShard(topic, partition).leader()))
                .toArray();
        Map<Long, Integer> partitionsBySendTimeMs = new TreeMap<>();
        for (long timeMs = random.nextLong(1_000, 15_000); timeMs < 44_000; timeMs += random.nextLong(1_000, 30_000)) {
            boolean isMoved = partitionsBySendTimeMs.isEmpty() || random.nextInt(3) == 0;
            int partition =
                    isMoved ? movedPartitions[random.nextInt(movedPartitions.length)] : random.nextInt(partitionCount);
            partitionsBySendTimeMs.put(timeMs, partition);
            scheduleAction(timeMs, () -> producer.sendRecord(partition));
        }
        if (fault == Fault.REBOOT) {
            // The host acknowledges the requests to its paused process, so they get no reset after the reboot.
            fixture.getLogNode(index).pauseProcess();
            scheduleAction(15_000, () -> injectFault(fault, index));
        } else {
            injectFault(fault, index);
        }
        fixture.runForSeconds(82);

        String description = "fault=%s movedPartitions=%s partitionsBySendTimeMs=%s"
                .formatted(fault, Arrays.toString(movedPartitions), partitionsBySendTimeMs);
        assertThat(producer.findWaitMs()).as(description).isZero();
        assertThat(listLateRecords()).as(description).isEmpty();
    }

    private long computeLimitMs(
            Fault fault, Clients clients, int leaderCount, boolean hasNewLeader, boolean hasLostSeveralLeaders) {
        boolean isUnmatched = clients == Clients.DEFAULT_LIBRDKAFKA && hasNewLeader;
        // A redirect needs a response from a live node, which a producer that waits for the silent one may never
        // request.
        boolean mayMissRedirect = producerSettings.stream()
                .anyMatch(settings -> !settings.isJava() && (settings.pattern() != Pattern.KEYED || leaderCount == 1));
        if (isUnmatched || mayMissRedirect || (fault == Fault.ALL_HOSTS_REBOOT && clients != Clients.JAVA)) {
            return FAILOVER_TIMEOUT_MS + outageMs + 2 * MAX_PROMPT_LAG_MS;
        }
        // Until its retry from one leader, such a producer may have sent a request to the other.
        if (hasLostSeveralLeaders
                && producerSettings.stream()
                        .anyMatch(settings -> settings.isJava() && settings.pattern() != Pattern.KEYED)) {
            return CATCH_UP_LIMIT_MS + 2 * MAX_PROMPT_LAG_MS;
        }
        return producerSettings.stream().anyMatch(FailoverProducer.Settings::isJava)
                ? CATCH_UP_LIMIT_MS
                : REDIRECT_LIMIT_MS;
    }

    /** Log node {@code index} is in zone {@code index % 3}. */
    private void startJob(int logNodeCount, int partitionCount, boolean isBeforeFinalization) {
        fixture = new RecoveryFixture(simulator, logNodeCount, "");
        if (isBeforeFinalization) {
            FormerRules.beginAtFirstVersion(fixture.cluster.getConsensus());
        }
        for (int index = 0; index < logNodeCount; index++) {
            fixture.cluster.setZone(fixture.getLogNode(index).getName(), "zone-" + index % 3);
            fixture.getLogNode(index).restartProcess();
        }
        fixture.runForSeconds(3);
        fixture.callAdmin((service, requestId) ->
                service.createTopic(new AdminRequest.CreateTopic(requestId, TOPIC, partitionCount, null, null, null)));
        JobSpec.Source source = new SourceBuilder(TOPIC, JobSpec.Format.JSON)
                .setEventTimeField("time")
                .setMaxOutOfOrdernessMs(500)
                .setFailoverTimeoutMs(FAILOVER_TIMEOUT_MS)
                .buildSource();
        fixture.submitJob(new JobSpec(
                RecoveryFixture.JOB,
                1,
                1,
                1,
                source,
                new JobSpec.Deduplicate("id", 1_000, "unique"),
                List.of(),
                "exceptions"));
        fixture.cluster.refreshTopology();
    }

    private void startProducers(Clients clients) {
        int producerCount = random.nextInt(clients == Clients.MIXED ? 2 : 1, 4);
        for (int index = 1; index <= producerCount; index++) {
            boolean isJava = clients == Clients.JAVA || (clients == Clients.MIXED && index % 2 == 1);
            boolean isIdempotent = clients != Clients.DEFAULT_LIBRDKAFKA;
            boolean isKeyed = !isIdempotent || random.nextInt(isJava ? 3 : 6) > (isJava ? 1 : 0);
            var settings = new FailoverProducer.Settings(
                    index,
                    isJava,
                    isIdempotent,
                    isJava ? chooseInt(random, 5_000, 30_000, 30_000) : 60_000,
                    isKeyed ? Pattern.KEYED : random.nextBoolean() ? Pattern.STICKY : Pattern.BLOCKING,
                    isIdempotent ? chooseInt(random, 60, 200, 1_000) : 40,
                    chooseInt(random, 0, 0, -15_000));
            producerSettings.add(settings);
            producers.add(new FailoverProducer(fixture.cluster, TOPIC, settings, unreachableHosts));
        }
    }

    private void injectFault(Fault fault, int index) {
        SimulatedHost host = fixture.getLogNode(index);
        SimulatedNetwork network = simulator.getNetwork();
        switch (fault) {
            case POWER_LOSS -> host.cutPower();
            case ZONE_LOSS -> {
                host.cutPower();
                scheduleAction(chooseInt(random, 0, 200, 1_000), fixture.getLogNode(index + 3)::cutPower);
            }
            case REBOOT -> {
                host.cutPower();
                scheduleAction(random.nextInt(6_000, 25_000), host::restartProcess);
            }
            case PAUSE -> {
                host.pauseProcess();
                scheduleAction(random.nextInt(6_000, 40_000), host::resumeProcess);
            }
            case PEER_CUT -> {
                int direction = random.nextInt(3);
                for (SimulatedHost peer : fixture.cluster.getLogNodes()) {
                    if (peer != host && direction != 0) {
                        network.cutOneWay(host, peer);
                    }
                    if (peer != host && direction != 1) {
                        network.cutOneWay(peer, host);
                    }
                }
                if (random.nextBoolean()) {
                    unreachableHosts.add(host);
                }
            }
            case PACKET_LOSS -> interruptHost(host, 5_000, random.nextBoolean());
            case ALL_HOSTS_REBOOT -> {
                int staggerMs = chooseInt(random, 0, 200, 450, 1_000);
                outageMs = random.nextInt(4_000, 15_000);
                List<SimulatedHost> hosts = fixture.cluster.getLogNodes();
                for (int hostIndex = 0; hostIndex < hosts.size(); hostIndex++) {
                    scheduleAction((long) hostIndex * staggerMs, hosts.get(hostIndex)::cutPower);
                    scheduleAction(outageMs - random.nextInt(900), hosts.get(hostIndex)::restartProcess);
                }
            }
        }
    }

    /** Retransmission timeouts make a host with packet loss silent for seconds at a time. */
    private void interruptHost(SimulatedHost host, int silenceMs, boolean affectsClients) {
        simulator.getNetwork().isolateHost(host);
        if (affectsClients) {
            unreachableHosts.add(host);
        }
        scheduleAction(silenceMs, () -> {
            simulator.getNetwork().healAllLinks();
            unreachableHosts.remove(host);
            scheduleAction(
                    random.nextInt(200, 2_000), () -> interruptHost(host, random.nextInt(400, 6_000), affectsClients));
        });
    }

    private void scheduleAction(long delayMs, Runnable action) {
        simulator.scheduleAction(Duration.ofMillis(delayMs), action);
    }

    private Set<String> findLeaderIds() {
        fixture.cluster.refreshTopology();
        TopicInfo topic = fixture.cluster.getTopic(TOPIC);
        return IntStream.range(0, topic.partitionCount())
                .mapToObj(
                        partition -> fixture.cluster.getShard(topic, partition).leader())
                .collect(Collectors.toSet());
    }

    private List<String> listLateRecords() {
        History topics = new History();
        fixture.readTopics(topics, "exceptions"::equals);
        return topics.listRecords("exceptions").stream()
                .map(record -> new String(record.value(), UTF_8))
                .limit(3)
                .toList();
    }
}
