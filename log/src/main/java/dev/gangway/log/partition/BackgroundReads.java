package dev.gangway.log.partition;

import dev.gangway.log.memory.ByteBudget;
import dev.gangway.log.storage.ReadResizer;
import dev.gangway.log.storage.ShardLog;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** The reads of one replica's scrubber and retention, within the node's budget for them. A read that waits at {@link #close} never ends. */
public final class BackgroundReads {
    private final ShardLog log;
    private final ByteBudget.Account account;
    private final List<ByteBudget.Reservation> reservations = new ArrayList<>(0);
    private boolean closed;

    BackgroundReads(ShardLog log, ByteBudget.Account account) {
        this.log = log;
        this.account = account;
    }

    /** Like {@link ShardLog#readEntries}, but {@code callback} must release the data before it returns. */
    public void readEntries(long position, int maxBytes, Consumer<ByteBuf> callback) {
        if (log.isCached(position)) {
            log.readEntries(position, maxBytes, callback);
        } else {
            runRead(maxBytes, (resizer, onData) -> log.readEntries(position, maxBytes, resizer, onData), callback);
        }
    }

    /** Starts {@code read} once {@code maxBytes} are reserved. {@code callback} must release the data before it returns. */
    public void runRead(int maxBytes, BiConsumer<ReadResizer, Consumer<ByteBuf>> read, Consumer<ByteBuf> callback) {
        account.reserveBytes(maxBytes, maxBytes, reservation -> {
            if (closed) {
                reservation.release();
                return;
            }
            reservations.add(reservation);
            read.accept(reservation::resize, data -> {
                reservations.remove(reservation);
                reservation.release();
                callback.accept(data);
            });
        });
    }

    /** A disk read may never return. */
    void close() {
        closed = true;
        reservations.forEach(ByteBudget.Reservation::release);
    }
}
