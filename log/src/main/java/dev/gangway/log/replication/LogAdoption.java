package dev.gangway.log.replication;

import dev.gangway.log.memory.ByteBudget;
import dev.gangway.log.partition.ShardStore;
import dev.gangway.log.storage.ShardLog;
import org.jspecify.annotations.Nullable;

/** Copies the end of the most complete log of a quorum to the new leader, whose log is a prefix of it. */
final class LogAdoption {
    private final ShardStore store;
    private final LogSummary source;
    private final EntryFetcher fetcher;
    private final ByteBudget.Account account;
    private final Listener listener;
    private boolean fetching;
    private ByteBudget.@Nullable Reservation reservation;

    interface Listener {
        void onAdopted();

        void onAdoptionFailed();
    }

    LogAdoption(ShardStore store, LogSummary source, EntryFetcher fetcher, ByteBudget budget, Listener listener) {
        account = budget.openAccount();
        this.store = store;
        this.source = source;
        this.fetcher = fetcher;
        this.listener = listener;
    }

    /** Called at the start and after each sync. */
    void continueCopy() {
        ShardLog log = store.getLog();
        account.setHeldBytes(log.getUnsyncedBytes());
        if (fetching || log.getUnsyncedBytes() > FollowerLink.MAX_UNSYNCED_BYTES) {
            return;
        }
        if (log.getEndPosition() == source.endPosition()) {
            listener.onAdopted();
            return;
        }
        fetching = true;
        long position = source.findResumePosition(log.getEndPosition());
        int byteCount = (int) Math.min(FollowerLink.CHUNK_BYTES, source.endPosition() - position);
        reservation = account.reserveBytes(byteCount, byteCount, granted -> fetchEntries(position, granted));
    }

    private void fetchEntries(long position, ByteBudget.Reservation granted) {
        fetcher.fetchEntries(position, source.endPosition(), source.terms()::containsEntry, entries -> {
            fetching = false;
            granted.release();
            if (entries.isReadable()) {
                store.appendAll(entries);
                store.commitThrough(source.commitPosition());
                continueCopy();
            } else {
                listener.onAdoptionFailed();
            }
        });
    }

    void handleTick() {
        fetcher.maintainConnection();
    }

    void close() {
        fetcher.close();
        account.setHeldBytes(0);
        if (reservation != null) {
            reservation.release();
        }
    }
}
