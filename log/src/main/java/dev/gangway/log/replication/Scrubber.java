package dev.gangway.log.replication;

import dev.gangway.log.partition.ShardStore;
import dev.gangway.log.storage.ShardFiles;
import dev.gangway.log.storage.ShardLog;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Verifies the checksums of a replica's files, since damage that no read touches would stay unnoticed until the other copies are
 * gone too. A pass runs from the newest segment to the oldest, and takes at most a week, whatever the size of the log.
 */
final class Scrubber {
    private static final long MIN_PASS_INTERVAL_MS = 60_000;
    private static final long MAX_PASS_MS = TimeUnit.DAYS.toMillis(7);
    private static final int READ_BYTES = 256 << 10;

    private final LocalNode node;
    private final ShardFiles files;
    private final ShardStore store;
    private final ShardLog log;
    private final BackgroundRate.Share rate;
    private long passStartNs;
    private long creditNs;
    private long passBytesPerMs;
    private boolean running;

    Scrubber(LocalNode node, ShardFiles files, ShardStore store) {
        this.node = node;
        this.files = files;
        this.store = store;
        log = store.getLog();
        rate = node.getScrubRate().createShare();
        // The random phase keeps the replicas of a node from starting at the same time.
        passStartNs = node.getNanoTime()
                - TimeUnit.MILLISECONDS.toNanos(node.getLoop().getRandom().nextLong(MIN_PASS_INTERVAL_MS / 2));
    }

    void handleTick() {
        if (running) {
            rate.addCredit(node.getNanoTime(), passBytesPerMs * node.getElapsedMs(creditNs));
            creditNs = node.getNanoTime();
        } else if (node.getElapsedMs(passStartNs) >= MIN_PASS_INTERVAL_MS) {
            running = true;
            passStartNs = node.getNanoTime();
            creditNs = passStartNs;
            passBytesPerMs = log.getSizeBytes() / MAX_PASS_MS;
            rate.addCredit(passStartNs, 0);
            verifyPreviousSegment(log.getSyncedPosition());
        }
    }

    private void verifyPreviousSegment(long position) {
        if (!running || log.isEmpty() || position <= log.getStartPosition()) {
            close();
            return;
        }
        long base = log.findSegmentBase(position - 1);
        verifyEntries(base, base, Math.min(position, log.findSegmentEnd(base)));
    }

    private void verifyEntries(long base, long position, long end) {
        if (position == end && store.isIndexWritten(base)) {
            store.verifyIndex(base, intact -> finishSegment(base, intact));
            return;
        } else if (position == end) {
            finishSegment(base, true);
            return;
        }
        Consumer<ByteBuf> onData = entries -> {
            int byteCount = entries.readableBytes();
            entries.release();
            if (byteCount == 0) {
                finishSegment(base, false);
            } else if (running) {
                rate.chargeBytes(byteCount, () -> verifyEntries(base, position + byteCount, end));
            }
        };
        store.getBackgroundReads()
                .runRead(
                        READ_BYTES,
                        (resizer, callback) -> files.readEntries(
                                base,
                                position,
                                end,
                                READ_BYTES,
                                resizer,
                                callback,
                                error -> callback.accept(Unpooled.EMPTY_BUFFER)),
                        onData);
    }

    private void finishSegment(long base, boolean intact) {
        if (!intact && log.containsPosition(base)) {
            log.reportDamage(base);
        }
        // A task, because the read of a missing file completes inside the call.
        node.getLoop().executeTask(() -> verifyPreviousSegment(base));
    }

    void close() {
        running = false;
        rate.release();
    }
}
