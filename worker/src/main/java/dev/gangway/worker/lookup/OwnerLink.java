package dev.gangway.worker.lookup;

import dev.gangway.protocol.cluster.LookupRoute;
import dev.gangway.runtime.Address;
import dev.gangway.runtime.Connection;
import dev.gangway.runtime.Environment;
import io.netty.buffer.ByteBuf;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A lookup server's connection to one data loop. The lookups of one task share a frame, and so do those that wait for an acknowledgement. */
final class OwnerLink implements Connection.Listener {
    /** A data loop that is silent for longer is paused, cut off or collecting garbage. */
    static final long SLOW_NS = TimeUnit.MILLISECONDS.toNanos(20);

    private static final int MAX_FRAMES_IN_FLIGHT = 4;
    private static final int MAX_FRAME_QUERIES = 256;
    private static final long RECONNECT_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(20);

    /** After this long, a connection may be in TCP backoff, or lead to a host that has restarted. */
    private static final long SILENCE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(2);

    private final Environment environment;
    private final Address address;
    private final LookupRouter router;
    private final Set<Lookup> queue = new LinkedHashSet<>();
    private final Runnable flushTask = this::flushQueue;
    private @Nullable Connection connection;
    private int inFlightCount;
    private boolean flushScheduled;

    /** Since when an acknowledgement is due, or without a connection, when the next one may be opened. */
    private long waitStartNs;

    /** Whether a connection has failed, and no later one has answered. */
    private boolean failed;

    OwnerLink(Environment environment, Address address, LookupRouter router) {
        this.environment = environment;
        this.address = address;
        this.router = router;
        waitStartNs = environment.loop().getNanoTime();
    }

    boolean isResponsive(long nowNs) {
        return failed
                ? connection == null && nowNs >= waitStartNs
                : inFlightCount == 0 || nowNs - waitStartNs < SLOW_NS;
    }

    boolean hasFailed() {
        return failed;
    }

    /** The router repeats a lookup that a closed link drops. */
    void addLookup(Lookup lookup, long nowNs) {
        if (inFlightCount > 0 && nowNs - waitStartNs > SILENCE_TIMEOUT_NS) {
            close();
        }
        if (connection == null && nowNs >= waitStartNs) {
            connection = environment.network().connect(address, this);
        }
        queue.add(lookup);
        if (!flushScheduled) {
            flushScheduled = true;
            environment.loop().executeTask(flushTask);
        }
    }

    void removeLookup(Lookup lookup) {
        queue.remove(lookup);
    }

    void close() {
        if (connection != null) {
            connection.close();
        }
        connection = null;
        inFlightCount = 0;
    }

    @Override
    public void onFrame(ByteBuf frame) {
        boolean acknowledges = frame.isReadable() && frame.getBoolean(frame.readerIndex());
        List<LookupFrames.Reply> replies = LookupFrames.readEntries(frame, LookupFrames.Reply::readReply);
        failed = false;
        if (acknowledges) {
            inFlightCount--;
            waitStartNs = environment.loop().getNanoTime();
        }
        replies.forEach(router::handleReply);
        sendFrames();
    }

    @Override
    public void onClose() {
        close();
        failed = true;
        waitStartNs = environment.loop().getNanoTime() + RECONNECT_DELAY_NS;
        router.handleLinkFailure(this);
    }

    private void flushQueue() {
        flushScheduled = false;
        sendFrames();
    }

    private void sendFrames() {
        while (connection != null && inFlightCount < MAX_FRAMES_IN_FLIGHT && !queue.isEmpty()) {
            ByteBuf frame = environment.network().getAllocator().buffer().writeByte(LookupFrames.PROTOCOL_ID);
            Iterator<Lookup> lookups = queue.iterator();
            for (int count = 0; count < MAX_FRAME_QUERIES && lookups.hasNext(); count++) {
                createQuery(lookups.next()).writeQuery(frame);
                lookups.remove();
            }
            if (inFlightCount++ == 0) {
                waitStartNs = environment.loop().getNanoTime();
            }
            connection.sendFrameNow(frame);
        }
    }

    private static LookupFrames.Query createQuery(Lookup lookup) {
        LookupRoute route = lookup.getStage().getRoute();
        return new LookupFrames.Query(
                lookup.id,
                lookup.jobId,
                route.stageId(),
                lookup.keyGroup,
                lookup.minWindowEnd,
                route.layout().results().size(),
                lookup.key);
    }
}
