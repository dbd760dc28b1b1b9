package dev.gangway.log.replication;

import dev.gangway.log.partition.ShardStore;
import dev.gangway.log.storage.ShardFiles;
import dev.gangway.protocol.cluster.ShardInfo;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One pass over a replica's gaps: it lists the segments that any replica has in them, and repairs each one. It starts with the
 * newest, which readers need most. Retention works from the other end, so it only shortens the pass.
 */
final class GapRepair implements SegmentRepair.Listener {
    private final LocalNode node;
    private final ShardInfo shard;
    private final ShardFiles files;
    private final ShardStore store;
    private final PeerReader peers;
    private final BackgroundRate.Share rate;
    private final BooleanSupplier hasWaitingReader;
    private final List<EntryFetcher> listings = new ArrayList<>();
    private final Set<String> listedPeerIds = new HashSet<>();
    private final Set<String> silentVoters = new TreeSet<>();
    private final NavigableSet<Long> pendingBases = new TreeSet<>();
    private final Set<Long> attemptedBases = new HashSet<>();
    private final long limit;
    private @Nullable SegmentRepair repair;
    private boolean repairedAny;
    private long creditedPosition;

    /** {@code hasWaitingReader} suspends the rate limit. */
    GapRepair(LocalNode node, ShardInfo shard, ShardFiles files, ShardStore store, BooleanSupplier hasWaitingReader) {
        this.node = node;
        this.shard = shard;
        this.files = files;
        this.store = store;
        this.hasWaitingReader = hasWaitingReader;
        peers = new PeerReader(node, shard);
        rate = node.getCopyRate().createShare();
        limit = store.findTailPosition();
    }

    void start() {
        NavigableMap<Long, Long> gaps = store.findGaps();
        gaps.forEach((start, end) -> pendingBases.addAll(files.listSegments(start, end)));
        node.findPeerIds(shard).forEach(peerId -> listings.add(new EntryFetcher(node, shard.id(), peerId)));
        for (EntryFetcher listing : List.copyOf(listings)) {
            listing.listSegments(gaps, bases -> addListing(listing, bases));
        }
        addCredit();
        if (listings.isEmpty()) {
            repairNextSegment();
        }
    }

    /** The first answer starts the work, so a silent peer delays nothing. */
    private void addListing(EntryFetcher listing, long[] bases) {
        listing.close();
        listings.remove(listing);
        if (listing.hasAnswered()) {
            if (listedPeerIds.isEmpty()) {
                peers.preferPeer(listing.getPeerId());
            }
            listedPeerIds.add(listing.getPeerId());
        }
        Arrays.stream(bases).filter(base -> !attemptedBases.contains(base)).forEach(pendingBases::add);
        if (repair == null) {
            repairNextSegment();
        }
    }

    private void repairNextSegment() {
        while (!pendingBases.isEmpty() && store.isTailCommitted()) {
            long base = pendingBases.last();
            pendingBases.remove(base);
            attemptedBases.add(base);
            long end = store.getLog().findGapEnd(base);
            if (end > Math.max(base, store.getState().getLogStart().dataPosition())) {
                repair = new SegmentRepair(
                        files,
                        store,
                        peers,
                        node.getBudgets().getSegmentCopies(),
                        base,
                        end,
                        attemptedBases::contains,
                        this);
                repair.start();
                return;
            }
        }
    }

    @Override
    public void onProgress(int byteCount, Runnable next) {
        if (hasWaitingReader.getAsBoolean()) {
            next.run();
        } else {
            rate.chargeBytes(byteCount, next);
        }
    }

    @Override
    public void onFinished(SegmentRepair.@Nullable Failure failure) {
        repair = null;
        if (failure == null) {
            repairedAny = true;
        } else {
            silentVoters.addAll(failure.silentVoters());
        }
        repairNextSegment();
    }

    void handleTick() {
        List.copyOf(listings).forEach(EntryFetcher::maintainConnection);
        peers.handleTick();
        addCredit();
        if (hasWaitingReader.getAsBoolean()) {
            rate.runDeferredTask();
        }
    }

    boolean isFinished() {
        return repair == null && (listings.isEmpty() || store.getMissingBytes() == 0);
    }

    /** After the pass, the newest gap that it could not fill; null if there is none, or if another pass may succeed at once. */
    SegmentRepair.@Nullable Failure findFailure() {
        Map.Entry<Long, Long> gap = store.findGaps().lastEntry();
        if (gap == null || repairedAny || !pendingBases.isEmpty() || gap.getValue() > limit) {
            return null;
        }
        silentVoters.addAll(node.findSilentVoters(shard, listedPeerIds));
        return new SegmentRepair.Failure(gap.getKey(), gap.getValue(), List.copyOf(silentVoters));
    }

    long getRetainedPosition() {
        return repair == null ? Long.MAX_VALUE : repair.getBase();
    }

    void close() {
        if (repair != null) {
            repair.close();
        }
        listings.forEach(EntryFetcher::close);
        peers.close();
        rate.release();
    }

    /** Copies twice what is appended, beside the fixed rate, so that the repair outruns retention at any load. */
    private void addCredit() {
        long endPosition = store.getLog().getEndPosition();
        if (repair != null && repair.isWaitingForMemory()) {
            rate.release();
        } else {
            rate.addCredit(node.getNanoTime(), 2 * (endPosition - creditedPosition));
        }
        creditedPosition = endPosition;
    }
}
