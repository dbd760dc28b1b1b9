package dev.gangway.coordinator.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.runtime.Address;
import dev.gangway.testsupport.TestPorts;
import java.io.InputStream;
import java.lang.reflect.Field;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.proto.grpc.RaftServerProtocolServiceGrpc;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyChannelBuilder;
import org.apache.ratis.thirdparty.io.grpc.stub.StreamObserver;
import org.apache.ratis.thirdparty.io.netty.channel.EventLoopGroup;
import org.apache.ratis.thirdparty.io.netty.channel.nio.NioEventLoopGroup;
import org.apache.ratis.thirdparty.io.netty.channel.socket.nio.NioSocketChannel;
import org.apache.ratis.util.MemoizedSupplier;
import org.apache.ratis.util.ProtoUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Pauses a real follower between the term check of an AppendEntries and its append, while a later leader calls it. */
class RaftRequestFilterTest {
    private static final long PAUSE_MS = 1000;
    private static final long TIMEOUT_S = 60;
    private static final String OLD_LEADER = "old@1";
    private static final String NEW_LEADER = "new@1";

    private final Address address = new Address("127.0.0.1", TestPorts.allocatePort());
    private final ExecutorEventLoop loop = new ExecutorEventLoop();
    private final List<ManagedChannel> channels = new ArrayList<>();
    private final CompletableFuture<Void> pauseStart = new CompletableFuture<>();
    private final EventLoopGroup clientThreads = new NioEventLoopGroup(1);
    private ReplicaDirectory store;
    private Incarnation follower;
    private CompletableFuture<AppendEntriesReplyProto> oldReply;

    @BeforeEach
    void pauseAppendOfOldLeader(@TempDir Path directory) throws Exception {
        Map<String, Address> addresses = Map.of(
                "follower",
                address,
                "old",
                new Address("127.0.0.1", TestPorts.allocatePort()),
                "new",
                new Address("127.0.0.1", TestPorts.allocatePort()));
        store = new ReplicaDirectory(directory);
        follower = new Incarnation(
                new ConsensusConfig("follower", addresses, directory, null),
                store,
                new StateMachineRelay(loop, new EmptyStateMachine()),
                Set.of());
        List<String> founders = List.of(follower.getStatus().peerId(), OLD_LEADER, NEW_LEADER);
        follower.foundGroup(
                new GroupIdentity(1, 1, founders, new ClusterIdentity("cluster", addresses)),
                LogUnion.mergeLogs(List.of()),
                content -> StoredContent.ChunkReader.LOCAL);
        injectPauseBeforeFirstAppend();
        oldReply = appendFirstEntry(OLD_LEADER, 1);
        pauseStart.get(TIMEOUT_S, TimeUnit.SECONDS);
    }

    @AfterEach
    void closeFollower() throws Exception {
        channels.forEach(ManagedChannel::shutdownNow);
        clientThreads.shutdownGracefully(0, 0, TimeUnit.SECONDS).get();
        follower.close();
        store.close();
        loop.close();
    }

    @Test
    void entryOfTheLaterLeaderIsNotOverwritten() throws Exception {
        AppendEntriesReplyProto newReply = appendFirstEntry(NEW_LEADER, 2).get(TIMEOUT_S, TimeUnit.SECONDS);
        oldReply.get(TIMEOUT_S, TimeUnit.SECONDS);

        assertThat(newReply.getResult()).isEqualTo(AppendEntriesReplyProto.AppendResult.SUCCESS);
        assertThat(follower.getDivision().getRaftLog().getLastEntryTermIndex()).isEqualTo(TermIndex.valueOf(2, 1));
    }

    @Test
    void candidateThatLacksTheAcknowledgedEntryGetsNoVote() throws Exception {
        boolean voteGranted = RaftServerProtocolServiceGrpc.newBlockingStub(openChannel())
                .requestVote(RequestVoteRequestProto.newBuilder()
                        .setServerRequest(createHeader(NEW_LEADER))
                        .setCandidateTerm(2)
                        .setCandidateLastEntry(TermIndexProto.getDefaultInstance())
                        .build())
                .getServerReply()
                .getSuccess();

        assertThat(oldReply.get(TIMEOUT_S, TimeUnit.SECONDS).getResult())
                .isEqualTo(AppendEntriesReplyProto.AppendResult.SUCCESS);
        assertThat(voteGranted).isFalse();
    }

    /** Ratis has no hook at this point, so its log is replaced with a proxy. */
    private void injectPauseBeforeFirstAppend() throws ReflectiveOperationException {
        RaftLog log = follower.getDivision().getRaftLog();
        RaftLog pausingLog = (RaftLog) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {RaftLog.class}, (proxy, method, arguments) -> {
                    if (method.getName().equals("append") && pauseStart.complete(null)) {
                        Thread.sleep(PAUSE_MS);
                    }
                    method.setAccessible(true);
                    return method.invoke(log, arguments);
                });
        Object state = findField(follower.getDivision(), "state").get(follower.getDivision());
        MemoizedSupplier<RaftLog> supplier = MemoizedSupplier.valueOf(() -> pausingLog);
        supplier.get();
        findField(state, "log").set(state, supplier);
    }

    private static Field findField(Object owner, String name) throws NoSuchFieldException {
        Field field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field;
    }

    private CompletableFuture<AppendEntriesReplyProto> appendFirstEntry(String leaderId, long term) {
        CompletableFuture<AppendEntriesReplyProto> reply = new CompletableFuture<>();
        RaftServerProtocolServiceGrpc.newStub(openChannel())
                .appendEntries(new StreamObserver<>() {
                    @Override
                    public void onNext(AppendEntriesReplyProto value) {
                        reply.complete(value);
                    }

                    @Override
                    public void onError(Throwable error) {
                        reply.completeExceptionally(error);
                    }

                    @Override
                    public void onCompleted() {}
                })
                .onNext(AppendEntriesRequestProto.newBuilder()
                        .setServerRequest(createHeader(leaderId))
                        .setLeaderTerm(term)
                        .setPreviousLog(TermIndexProto.getDefaultInstance())
                        .addEntries(LogEntryProto.newBuilder()
                                .setTerm(term)
                                .setIndex(1)
                                .setStateMachineLogEntry(StateMachineLogEntryProto.newBuilder()
                                        .setClientId(ClientId.randomId().toByteString())))
                        .build());
        return reply;
    }

    private RaftRpcRequestProto.Builder createHeader(String senderId) {
        return RaftRpcRequestProto.newBuilder()
                .setRequestorId(ByteString.copyFromUtf8(senderId))
                .setReplyId(follower.getDivision().getId().toByteString())
                .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(
                        follower.getDivision().getMemberId().getGroupId()));
    }

    /** Each leader has its own connection, which the follower serves on another thread. */
    private ManagedChannel openChannel() {
        ManagedChannel channel = NettyChannelBuilder.forAddress(address.host(), address.port())
                .usePlaintext()
                .maxInboundMetadataSize(1 << 20)
                .proxyDetector(target -> null)
                .eventLoopGroup(clientThreads)
                .channelType(NioSocketChannel.class)
                .build();
        channels.add(channel);
        return channel;
    }

    private static final class EmptyStateMachine implements MetadataLog.StateMachine {
        @Override
        public void applyCommand(byte[] command) {}

        @Override
        public StreamedContent captureSnapshot() {
            return output -> {};
        }

        @Override
        public void restoreSnapshot(InputStream snapshot) {}

        @Override
        public void onLeadershipChange(boolean leading, String leaderId) {}
    }
}
