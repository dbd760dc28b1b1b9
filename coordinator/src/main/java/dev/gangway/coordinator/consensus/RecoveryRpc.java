package dev.gangway.coordinator.consensus;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.dataformat.cbor.databind.CBORMapper;
import dev.gangway.coordinator.consensus.StoredContent.FileRange;
import dev.gangway.runtime.Address;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.ratis.thirdparty.io.grpc.MethodDescriptor;
import org.apache.ratis.thirdparty.io.grpc.ServerServiceDefinition;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.stub.ServerCalls;
import org.apache.ratis.thirdparty.io.grpc.stub.StreamObserver;
import org.jspecify.annotations.Nullable;

/** The gRPC service that replicas use to find a group. It shares Ratis's port, and its name carries its version. */
final class RecoveryRpc {
    static final String SERVICE_NAME = "gangway.Recovery.v3";

    static final ObjectMapper MAPPER = new CBORMapper();

    /** The node that the caller expects at an address, and the coordinators in the caller's configuration. */
    record Recipient(String nodeId, Map<String, Address> coordinators) {}

    static final MethodDescriptor<Recipient, ReplicaStatus> GET_STATUS =
            describeMethod("GetStatus", Recipient.class, ReplicaStatus.class);

    static final MethodDescriptor<Recipient, StoredLog[]> GET_STORED_LOGS =
            describeMethod("GetStoredLogs", Recipient.class, StoredLog[].class);

    static final MethodDescriptor<GroupIdentity, StoredContent> GET_INITIAL_SNAPSHOT =
            describeMethod("GetInitialSnapshot", GroupIdentity.class, StoredContent.class);

    /** Reads only the files that the other responses name. */
    static final MethodDescriptor<FileRange, byte[]> READ_CHUNK =
            describeMethod("ReadChunk", FileRange.class, byte[].class);

    private RecoveryRpc() {}

    /**
     * Answers {@code NOT_FOUND} to a caller with another configuration, such as a coordinator of another cluster.
     *
     * @param getInitialSnapshot returns null to refuse its request
     */
    static ServerServiceDefinition createService(
            ConsensusConfig config,
            Supplier<ReplicaStatus> getStatus,
            List<StoredLog> storedLogs,
            Function<GroupIdentity, @Nullable StoredContent> getInitialSnapshot,
            Path initialSnapshotFile) {
        Set<String> readablePaths = new HashSet<>(Set.of(initialSnapshotFile.toString()));
        storedLogs.stream()
                .flatMap(StoredLog::listContents)
                .forEach(content -> readablePaths.add(content.range().path()));
        Recipient self = new Recipient(config.nodeId(), config.replicas());
        return ServerServiceDefinition.builder(SERVICE_NAME)
                .addMethod(
                        GET_STATUS,
                        ServerCalls.asyncUnaryCall((recipient, caller) ->
                                sendResponse(caller, recipient.equals(self) ? getStatus.get() : null)))
                .addMethod(
                        GET_STORED_LOGS,
                        ServerCalls.asyncUnaryCall((recipient, caller) -> sendResponse(
                                caller, recipient.equals(self) ? storedLogs.toArray(StoredLog[]::new) : null)))
                .addMethod(
                        GET_INITIAL_SNAPSHOT,
                        ServerCalls.asyncUnaryCall(
                                (group, caller) -> sendResponse(caller, getInitialSnapshot.apply(group))))
                .addMethod(
                        READ_CHUNK,
                        ServerCalls.asyncUnaryCall((chunk, caller) -> sendChunk(caller, chunk, readablePaths)))
                .build();
    }

    private static void sendChunk(StreamObserver<byte[]> caller, FileRange chunk, Set<String> readablePaths) {
        boolean permitted = readablePaths.contains(chunk.path()) && chunk.length() <= StoredContent.MAX_CHUNK_BYTES;
        try {
            sendResponse(caller, permitted ? chunk.readBytes() : null);
        } catch (IOException e) {
            caller.onError(Status.DATA_LOSS.withDescription(e.toString()).asException());
        }
    }

    private static <R> void sendResponse(StreamObserver<R> caller, @Nullable R response) {
        if (response == null) {
            caller.onError(Status.NOT_FOUND.asException());
        } else {
            caller.onNext(response);
            caller.onCompleted();
        }
    }

    private static <Q, R> MethodDescriptor<Q, R> describeMethod(
            String name, Class<Q> requestType, Class<R> responseType) {
        return MethodDescriptor.newBuilder(new CborMarshaller<>(requestType), new CborMarshaller<>(responseType))
                .setType(MethodDescriptor.MethodType.UNARY)
                .setFullMethodName(MethodDescriptor.generateFullMethodName(SERVICE_NAME, name))
                .build();
    }

    private record CborMarshaller<T>(Class<T> type) implements MethodDescriptor.Marshaller<T> {
        @Override
        public InputStream stream(T value) {
            try {
                return new ByteArrayInputStream(MAPPER.writeValueAsBytes(value));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        @Override
        public T parse(InputStream stream) {
            try {
                return MAPPER.readValue(stream, type);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
