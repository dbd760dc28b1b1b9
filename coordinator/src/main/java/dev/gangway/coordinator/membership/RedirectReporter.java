package dev.gangway.coordinator.membership;

import dev.gangway.protocol.control.NodeMessage;
import dev.gangway.runtime.Address;
import dev.gangway.runtime.Connection;
import dev.gangway.runtime.Environment;
import dev.gangway.runtime.MalformedFrameException;
import io.netty.buffer.ByteBuf;
import java.util.concurrent.TimeUnit;

/** Sends one {@link NodeMessage.RedirectReport} over a connection of its own. A lost report is not repeated. */
final class RedirectReporter implements Connection.Listener {
    private static final long TIMEOUT_NS = TimeUnit.SECONDS.toNanos(2);

    private RedirectReporter() {}

    static void sendReport(Environment environment, Address leaderAddress, NodeMessage.RedirectReport report) {
        Connection connection = environment.network().connect(leaderAddress, new RedirectReporter());
        connection.sendFrame(
                NodeMessage.CODEC.encodeMessage(environment.network().getAllocator(), report));
        environment.loop().scheduleTask(TIMEOUT_NS, connection::close);
    }

    @Override
    public void onFrame(ByteBuf frame) {
        throw new MalformedFrameException("a RedirectReport has no reply");
    }

    @Override
    public void onClose() {}
}
