package dev.gangway.worker.lookup;

import dev.gangway.protocol.cluster.LookupRoute;
import dev.gangway.protocol.control.CoordinatorMessage;
import dev.gangway.protocol.control.CoordinatorSession;
import dev.gangway.protocol.control.NodeMessage;
import dev.gangway.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/**
 * Gives a {@link LookupRouter} the coordinator's routes, and a lease on them.
 *
 * <p>The coordinator sends each change of the routes on the session's connection, so every later message on it shows that they were
 * still valid. The lease ends {@link LookupRoute#MAX_LEAD_MS} after the earliest time at which that message may have arrived. A process
 * that resumes from a pause reads old messages, so that time is the tick before the last one, which then precedes the pause.
 *
 * <p>Thread ownership: the worker's control loop.
 */
public final class RouteSubscription {
    private static final long TICK_NS = TimeUnit.MILLISECONDS.toNanos(CoordinatorSession.HEARTBEAT_INTERVAL_MS);
    private static final long LEASE_NS = TimeUnit.MILLISECONDS.toNanos(LookupRoute.MAX_LEAD_MS);

    private final EventLoop loop;
    private final CoordinatorSession session;
    private final LookupRouter router;
    private long lastTickNs;
    private long minArrivalNs;

    /** Whether the current connection has delivered the routes. */
    private boolean hasRoutes;

    /** Whether the router has the lease from {@link #minArrivalNs}. */
    private boolean hasRenewed;

    public RouteSubscription(EventLoop loop, CoordinatorSession session, LookupRouter router) {
        this.loop = loop;
        this.session = session;
        this.router = router;
        subscribeRoutes();
        loop.scheduleTask(TICK_NS, this::advanceTick);
    }

    /** Call it for each new connection, after the registration. */
    public void subscribeRoutes() {
        hasRoutes = false;
        hasRenewed = false;
        lastTickNs = loop.getNanoTime();
        minArrivalNs = lastTickNs;
        session.sendMessage(new NodeMessage.SubscribeLookupRoutes());
        router.getLoop().executeTask(router::reportCounts);
    }

    /** Call it for every message of the session. */
    public void handleMessage(CoordinatorMessage message) {
        if (message instanceof CoordinatorMessage.LookupRoutes routes) {
            hasRoutes = true;
            router.getLoop().executeTask(() -> router.updateRoutes(routes.routes()));
        } else if (message instanceof CoordinatorMessage.DiscardHistory) {
            hasRoutes = false;
            router.getLoop().executeTask(router::discardHistory);
        }
        if (hasRoutes && !hasRenewed) {
            hasRenewed = true;
            long leaseEndNs = minArrivalNs + LEASE_NS;
            router.getLoop().executeTask(() -> router.renewLease(leaseEndNs));
        }
    }

    private void advanceTick() {
        minArrivalNs = lastTickNs;
        lastTickNs = loop.getNanoTime();
        hasRenewed = false;
        loop.scheduleTask(TICK_NS, this::advanceTick);
    }
}
