package dev.gangway.coordinator.consensus;

import dev.gangway.runtime.Address;
import java.io.IOException;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.ratis.grpc.GrpcTlsConfig;
import org.apache.ratis.grpc.GrpcUtil;
import org.apache.ratis.thirdparty.io.grpc.CallOptions;
import org.apache.ratis.thirdparty.io.grpc.ConnectivityState;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.MethodDescriptor;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.StatusRuntimeException;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyChannelBuilder;
import org.apache.ratis.thirdparty.io.grpc.stub.ClientCalls;
import org.apache.ratis.thirdparty.io.grpc.stub.StreamObserver;
import org.jspecify.annotations.Nullable;

/** Polls the status of the other replicas. Thread ownership: the supervisor's thread. */
final class PeerStatusPoller implements AutoCloseable {
    private static final long STATUS_TIMEOUT_MS = 1500;
    private static final long TRANSFER_TIMEOUT_MS = 5000;
    private static final long STEADY_POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(500);

    private final Map<String, ManagedChannel> channels = new TreeMap<>();
    private final Map<String, PeerObservation> observations = new TreeMap<>();
    private final Set<String> pendingNodeIds = new HashSet<>();
    private final Set<String> mismatchedNodeIds = new TreeSet<>();
    private final ConsensusConfig config;
    private final Executor supervisorThread;
    private final Runnable onObservation;
    private long resetNs = System.nanoTime();
    private long lastPollNs = resetNs;

    PeerStatusPoller(ConsensusConfig config, Executor supervisorThread, Runnable onObservation) {
        this.config = config;
        this.supervisorThread = supervisorThread;
        this.onObservation = onObservation;
        config.replicas().forEach((nodeId, address) -> {
            if (!nodeId.equals(config.nodeId())) {
                channels.put(nodeId, createChannel(address, RatisSettings.createTlsConfig(config)));
            }
        });
        channels.forEach((nodeId, channel) -> watchConnection(nodeId, channel));
    }

    /**
     * Polls as soon as a connection closes, which is how the end of the leader's process is noticed. It polls only that
     * replica: an election needs answers of the others to later requests, which an outstanding one would delay.
     */
    private void watchConnection(String nodeId, ManagedChannel channel) {
        ConnectivityState state = channel.getState(false);
        if (state != ConnectivityState.SHUTDOWN) {
            channel.notifyWhenStateChanged(state, () -> {
                if (state == ConnectivityState.READY) {
                    supervisorThread.execute(() -> pollPeer(nodeId, channel));
                }
                watchConnection(nodeId, channel);
            });
        }
    }

    /** Polls rarely while every replica is a voter and one of them leads. */
    void pollPeersIfDue(ReplicaStatus.Role ownRole) {
        List<ReplicaStatus.Role> roles = Stream.concat(
                        Stream.of(ownRole),
                        observations.values().stream()
                                .filter(peer -> peer.link() == PeerObservation.Link.RESPONDING)
                                .map(peer -> peer.status().role()))
                .toList();
        boolean steady = roles.size() > channels.size()
                && Collections.frequency(roles, ReplicaStatus.Role.LEADER) == 1
                && !roles.contains(ReplicaStatus.Role.RECOVERING);
        if (!steady || System.nanoTime() - lastPollNs >= STEADY_POLL_INTERVAL_NS) {
            pollPeers();
        }
    }

    private static ManagedChannel createChannel(Address address, @Nullable GrpcTlsConfig tlsConfig) {
        NettyChannelBuilder builder = NettyChannelBuilder.forTarget("dns:///" + address);
        return (tlsConfig == null
                        ? builder.usePlaintext()
                        : builder.sslContext(GrpcUtil.buildSslContextForClient(tlsConfig)))
                .proxyDetector(target -> null)
                .disableRetry()
                .directExecutor()
                .maxInboundMessageSize(Integer.MAX_VALUE)
                .build();
    }

    /** Sends a request to each replica that has none outstanding. */
    void pollPeers() {
        lastPollNs = System.nanoTime();
        channels.forEach(this::pollPeer);
    }

    private void pollPeer(String nodeId, ManagedChannel channel) {
        if (!pendingNodeIds.add(nodeId)) {
            return;
        }
        long requestNs = System.nanoTime();
        ClientCalls.asyncUnaryCall(
                channel.newCall(RecoveryRpc.GET_STATUS, createOptions(STATUS_TIMEOUT_MS)),
                new RecoveryRpc.Recipient(nodeId, config.replicas()),
                new StreamObserver<>() {
                    @Override
                    public void onNext(ReplicaStatus status) {
                        supervisorThread.execute(() -> recordStatus(nodeId, status, requestNs));
                    }

                    @Override
                    public void onError(Throwable error) {
                        supervisorThread.execute(() -> recordFailure(nodeId, channel, error));
                    }

                    @Override
                    public void onCompleted() {}
                });
    }

    private void recordStatus(String nodeId, ReplicaStatus status, long requestNs) {
        pendingNodeIds.remove(nodeId);
        mismatchedNodeIds.remove(nodeId);
        if (requestNs - resetNs < 0) {
            return;
        }
        observations.compute(
                nodeId,
                (key, previous) -> PeerObservation.recordResponse(previous, status, requestNs, System.nanoTime()));
        onObservation.run();
    }

    private void recordFailure(String nodeId, ManagedChannel channel, Throwable error) {
        pendingNodeIds.remove(nodeId);
        if (Status.fromThrowable(error).getCode() == Status.Code.NOT_FOUND) {
            mismatchedNodeIds.add(nodeId);
        } else {
            mismatchedNodeIds.remove(nodeId);
        }
        // The next request then opens a new connection, without gRPC's or TCP's backoff.
        channel.enterIdle();
        PeerObservation.Link link = Status.fromThrowable(error).getCode() == Status.Code.UNAVAILABLE
                ? PeerObservation.Link.CLOSED
                : PeerObservation.Link.TIMED_OUT;
        observations.computeIfPresent(
                nodeId,
                (key, last) -> new PeerObservation(last.status(), last.firstResponseNs(), last.lastRequestNs(), link));
        onObservation.run();
    }

    Collection<PeerObservation> getObservations() {
        return observations.values();
    }

    /** Returns the replicas at whose address a node with another id or other coordinators answers. */
    Set<String> getMismatchedNodeIds() {
        return mismatchedNodeIds;
    }

    /** Discards all observations, and the responses to requests that are outstanding. */
    void resetObservations() {
        resetNs = System.nanoTime();
        observations.clear();
    }

    StoredContent.ChunkReader createChunkReader(String nodeId) {
        return chunk -> callReplica(nodeId, RecoveryRpc.READ_CHUNK, chunk);
    }

    StoredContent fetchInitialSnapshot(String nodeId, GroupIdentity group) throws IOException {
        return callReplica(nodeId, RecoveryRpc.GET_INITIAL_SNAPSHOT, group);
    }

    List<StoredLog> fetchStoredLogs(String nodeId) throws IOException {
        return List.of(
                callReplica(nodeId, RecoveryRpc.GET_STORED_LOGS, new RecoveryRpc.Recipient(nodeId, config.replicas())));
    }

    private <Q, R> R callReplica(String nodeId, MethodDescriptor<Q, R> method, Q request) throws IOException {
        try {
            return ClientCalls.blockingUnaryCall(
                    Objects.requireNonNull(channels.get(nodeId)), method, createOptions(TRANSFER_TIMEOUT_MS), request);
        } catch (StatusRuntimeException e) {
            throw new IOException(method.getBareMethodName() + " on " + nodeId + " failed: " + e.getMessage(), e);
        }
    }

    private static CallOptions createOptions(long timeoutMs) {
        return CallOptions.DEFAULT.withDeadlineAfter(timeoutMs, TimeUnit.MILLISECONDS);
    }

    @Override
    public void close() {
        channels.values().forEach(ManagedChannel::shutdownNow);
    }
}
