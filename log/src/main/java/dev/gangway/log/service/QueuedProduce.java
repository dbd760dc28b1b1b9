package dev.gangway.log.service;

import dev.gangway.log.node.PartitionService.ProducedBatch;
import dev.gangway.log.replication.LocalNode;
import java.util.List;

/** A producer's batches for a shard whose leader this node is about to become. */
final class QueuedProduce implements WaitingRequests.Request {
    /** The default {@code retry.backoff.ms} of stock clients, which a refusal would cost. */
    private static final long TIMEOUT_MS = 100;

    private final LocalNode node;
    private final Shard shard;
    private final List<ProducedBatch> batches;
    private final Runnable appendOrRefuse;
    private final long startNs;

    /** Retains {@code batches} until {@code appendOrRefuse} has run. */
    QueuedProduce(LocalNode node, Shard shard, List<ProducedBatch> batches, Runnable appendOrRefuse) {
        this.node = node;
        this.shard = shard;
        this.batches = batches;
        this.appendOrRefuse = appendOrRefuse;
        startNs = node.getNanoTime();
        batches.forEach(batch -> batch.data().retain());
    }

    @Override
    public boolean tryComplete() {
        if (shard.isBecomingLeader() && (node.getElapsedMs(startNs) < TIMEOUT_MS || shard.expectsForwarding())) {
            return false;
        }
        finishRequest();
        return true;
    }

    /** The shard has no serving leader here, so the batches are refused. */
    @Override
    public void rejectRequest() {
        finishRequest();
    }

    private void finishRequest() {
        appendOrRefuse.run();
        batches.forEach(batch -> batch.data().release());
    }

    @Override
    public int getMemoryBytes() {
        return computeMemoryBytes(batches);
    }

    static int computeMemoryBytes(List<ProducedBatch> batches) {
        return WaitingRequests.REQUEST_BYTES
                + batches.stream()
                        .mapToInt(batch -> batch.data().readableBytes())
                        .sum();
    }
}
