package dev.gangway.coordinator.consensus;

import java.util.function.BooleanSupplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.proto.grpc.RaftServerProtocolServiceGrpc;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.io.grpc.ForwardingServerCallListener;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;
import org.apache.ratis.thirdparty.io.grpc.Status;

/**
 * Passes Raft requests to Ratis one at a time, and only those for this incarnation.
 *
 * <p>Ratis does not compare the recipient with its own peer id, so it would vote and acknowledge in the name of an
 * earlier incarnation on the same port.
 *
 * <p>Ratis checks the term of an AppendEntries under its lock, and appends after releasing it (RATIS-2644). In between
 * it could vote for a later leader or acknowledge its entries, and then overwrite them. Its handlers have changed the
 * log when they return, so one lock around them closes that window; none of them waits for an entry's sync. Ratis's
 * election timer does not fire during an append.
 *
 * <p>The filter also closes Ratis's client and administration services, which no node calls.
 */
final class RaftRequestFilter implements ServerInterceptor {
    private final ByteString peerId;
    private final BooleanSupplier hasStarted;
    private final Object requestLock;

    /** Until {@code hasStarted}, Ratis would accept a snapshot into a log that it has not opened. */
    RaftRequestFilter(String peerId, BooleanSupplier hasStarted, Object requestLock) {
        this.requestLock = requestLock;
        this.hasStarted = hasStarted;
        this.peerId = ByteString.copyFromUtf8(peerId);
    }

    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        String serviceName = call.getMethodDescriptor().getServiceName();
        if (RecoveryRpc.SERVICE_NAME.equals(serviceName)) {
            return next.startCall(call, headers);
        }
        if (!RaftServerProtocolServiceGrpc.SERVICE_NAME.equals(serviceName)) {
            call.close(Status.UNIMPLEMENTED, new Metadata());
            return new ServerCall.Listener<>() {};
        }
        return new ForwardingServerCallListener.SimpleForwardingServerCallListener<>(next.startCall(call, headers)) {
            private boolean rejected;

            @Override
            public void onMessage(Q request) {
                if (rejected) {
                    return;
                }
                rejected = !hasStarted.getAsBoolean()
                        || !peerId.equals(getHeader(request).getReplyId());
                if (rejected) {
                    call.close(
                            Status.NOT_FOUND.withDescription("the addressed incarnation is not running"),
                            new Metadata());
                } else {
                    synchronized (requestLock) {
                        super.onMessage(request);
                    }
                }
            }

            /** The handler of a unary call, such as a vote, runs here. */
            @Override
            public void onHalfClose() {
                if (!rejected) {
                    synchronized (requestLock) {
                        super.onHalfClose();
                    }
                }
            }
        };
    }

    private static RaftRpcRequestProto getHeader(Object request) {
        if (request instanceof AppendEntriesRequestProto append) {
            return append.getServerRequest();
        } else if (request instanceof RequestVoteRequestProto vote) {
            return vote.getServerRequest();
        } else if (request instanceof InstallSnapshotRequestProto install) {
            return install.getServerRequest();
        } else if (request instanceof StartLeaderElectionRequestProto election) {
            return election.getServerRequest();
        }
        return RaftRpcRequestProto.getDefaultInstance();
    }
}
