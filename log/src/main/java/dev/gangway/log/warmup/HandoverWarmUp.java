package dev.gangway.log.warmup;

import dev.gangway.protocol.cluster.LogNodeInfo;
import dev.gangway.runtime.Connection;
import dev.gangway.runtime.Environment;
import dev.gangway.runtime.EventLoop;
import dev.gangway.runtime.Network;
import dev.gangway.runtime.inmemory.InMemoryNetwork;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.List;

/**
 * Runs planned leader changes, whose code would otherwise be loaded while every producer waits. It has a cluster of its own, since a
 * new leader reads from the disk, which is discarded. Each change has three requests: a forwarded one, a refused one, and its retry.
 */
final class HandoverWarmUp implements Connection.Listener {
    private static final int HANDOVER_COUNT = 8;
    private static final int REQUESTS_PER_HANDOVER = 3;

    private final Network network;
    private final ScratchCluster cluster;
    private final SampleRequests requests;
    private final Runnable completionListener;
    private List<Connection> connections = List.of();
    private int requestCount;

    HandoverWarmUp(EventLoop loop, ByteBufAllocator allocator, Runnable completionListener) {
        this.completionListener = completionListener;
        network = new InMemoryNetwork(loop, allocator);
        requests = new SampleRequests(allocator);
        cluster = new ScratchCluster(new Environment(loop, network), this::connectProducer);
    }

    void start() {
        cluster.start();
    }

    private void connectProducer() {
        connections = ScratchCluster.NODES.stream()
                .map(LogNodeInfo::kafkaAddress)
                .map(address -> network.connect(address, this))
                .toList();
        sendNextRequest();
    }

    private void sendNextRequest() {
        int handoverIndex = requestCount / REQUESTS_PER_HANDOVER;
        int stepIndex = requestCount++ % REQUESTS_PER_HANDOVER;
        int nextLeaderIndex = (handoverIndex + 1) % 2;
        if (handoverIndex == HANDOVER_COUNT) {
            completionListener.run();
            return;
        } else if (stepIndex == 0) {
            cluster.appointLeader(ScratchCluster.NODES.get(nextLeaderIndex));
        }
        connections
                .get(stepIndex == 2 ? nextLeaderIndex : 1 - nextLeaderIndex)
                .sendFrame(requests.encodeProduce(2 * handoverIndex + Math.min(stepIndex, 1), 0));
    }

    @Override
    public void onFrame(ByteBuf frame) {
        sendNextRequest();
    }

    @Override
    public void onClose() {
        throw new IllegalStateException("a node closed the connection at requestCount=" + requestCount);
    }
}
