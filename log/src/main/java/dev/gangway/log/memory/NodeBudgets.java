package dev.gangway.log.memory;

import dev.gangway.runtime.EventLoop;
import dev.gangway.runtime.Network;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The memory that a log node uses for its indexes, workers and other log nodes, in fractions of its heap size. Each kind of work has a
 * budget of its own, so a restore or a follower's backlog delays no input. A {@link SharedBudget} fits them into the direct memory.
 */
public final class NodeBudgets {
    public static final long MAX_WAITING_KAFKA_BYTES = 64 << 20;
    public static final long MAX_KAFKA_RESPONSE_BYTES = 128 << 20;

    /** That of the smallest supported heap. {@code cluster start} grants it to a smaller one too. */
    private static final long MIN_DIRECT_MEMORY_BYTES = 512 << 20;

    /** Below a worker's own timeout of 3 s, after which the waiting ones would lose their turns. */
    private static final long STALL_TIMEOUT_MS = 2_000;

    /** A follower of release 0.6.0 has no {@link ReceivedEntries}, and may have the smallest heap, of 512 MiB. */
    private static final long MAX_HEAP_BYTES_PER_FOLLOWER = 256 << 20;

    /** Of the Kafka clients' incomplete frames and waiting requests, and of the index files' buffers. */
    private static final long FIXED_BYTES =
            Network.MAX_PARTIAL_CLIENT_BYTES + MAX_WAITING_KAFKA_BYTES + 2 * IndexBudget.MAX_BUFFER_BYTES;

    private final EventLoop loop;
    private final SharedBudget shared;
    private final long heapBytes;
    private final ResponseBudget input;
    private final ResponseBudget changelogs;
    private final ResponseBudget repairs;
    private final ByteBudget segmentCopies;
    private final ByteBudget requests;
    private final IndexBudget indexes;
    private final ByteBudget unsyncedEntries;
    private final ByteBudget receivedEntries;
    private final Map<String, PeerBudgets> budgetsByPeerId = new LinkedHashMap<>();

    private int peerCount = 1;

    /**
     * The entries on their way between this node and one other, until the receiver has synced them. Each shard is an
     * account. The peers divide one total, so the sum over a follower's leaders fits its {@link ReceivedEntries} if all have the same heap size.
     *
     * @param live entries from the cache
     * @param backlog entries from the disk
     * @param adoptions entries that this node copies as a new leader
     */
    public record PeerBudgets(ByteBudget live, ByteBudget backlog, ByteBudget adoptions) {}

    public NodeBudgets(EventLoop loop, long heapBytes) {
        this.loop = loop;
        this.heapBytes = heapBytes;
        // The limits below, with those of all peers, add up to 1.36 times the heap size.
        shared = new SharedBudget(computeTotalBytes(heapBytes), heapBytes / 8 * 11 + MAX_KAFKA_RESPONSE_BYTES);
        input = new ResponseBudget(loop, heapBytes / 8, 4, STALL_TIMEOUT_MS, shared);
        changelogs = new ResponseBudget(loop, heapBytes / 8, 8, STALL_TIMEOUT_MS, shared);
        repairs = new ResponseBudget(loop, heapBytes / 32, 8, STALL_TIMEOUT_MS, shared);
        segmentCopies = new ByteBudget(loop, heapBytes / 32, 1, shared);
        unsyncedEntries = new ByteBudget(loop, heapBytes / 8 * 3, 1, shared);
        receivedEntries = new ByteBudget(loop, heapBytes / 4, 1, shared);
        requests = new ByteBudget(loop, heapBytes / 8, 1, shared);
        indexes = new IndexBudget(loop, heapBytes);
    }

    /** The cache takes at most 3/16, and background reads 1/32. */
    static long computeTotalBytes(long heapBytes) {
        return Math.max(heapBytes, MIN_DIRECT_MEMORY_BYTES) / 32 * 25 - FIXED_BYTES;
    }

    public SharedBudget getShared() {
        return shared;
    }

    public IndexBudget getIndexes() {
        return indexes;
    }

    /** For the workers' reads of input and output topics, and for relayed ones. */
    public ResponseBudget getInput() {
        return input;
    }

    public ResponseBudget getChangelogs() {
        return changelogs;
    }

    /** For the entries that other replicas request. */
    public ResponseBudget getRepairs() {
        return repairs;
    }

    /** For the entries that this node's repairs have requested and not yet written. */
    public ByteBudget getSegmentCopies() {
        return segmentCopies;
    }

    /** For the requests that wait in a queue. One that does not fit gets a retriable error. */
    public ByteBudget getRequests() {
        return requests;
    }

    /** For the entries that this node's leaders have appended and not yet synced. Once it is exhausted, they refuse appends. */
    public ByteBudget getUnsyncedEntries() {
        return unsyncedEntries;
    }

    /** For one replica. */
    public ReceivedEntries createReceivedEntries() {
        return new ReceivedEntries(loop, receivedEntries.openAccount());
    }

    public PeerBudgets getPeerBudgets(String peerId) {
        return budgetsByPeerId.computeIfAbsent(
                peerId,
                id -> applyLimits(new PeerBudgets(
                        new ByteBudget(loop, 0, 1, shared),
                        new ByteBudget(loop, 0, 1, shared),
                        new ByteBudget(loop, 0, 1, shared))));
    }

    public void setLogNodeCount(int nodeCount) {
        peerCount = Math.max(1, nodeCount - 1);
        budgetsByPeerId.values().forEach(this::applyLimits);
    }

    private PeerBudgets applyLimits(PeerBudgets budgets) {
        long followerHeapBytes = Math.min(heapBytes / peerCount, MAX_HEAP_BYTES_PER_FOLLOWER);
        budgets.live.setLimitBytes(followerHeapBytes / 6);
        budgets.backlog.setLimitBytes(followerHeapBytes / 16);
        budgets.adoptions.setLimitBytes(heapBytes / 16 / peerCount);
        return budgets;
    }
}
