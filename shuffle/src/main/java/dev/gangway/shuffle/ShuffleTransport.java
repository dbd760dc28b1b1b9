package dev.gangway.shuffle;

import dev.gangway.runtime.Address;
import dev.gangway.runtime.Connection;
import dev.gangway.runtime.Environment;
import dev.gangway.runtime.MalformedFrameException;
import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The connections of one data loop to the others. All jobs, rounds and attempts share them. */
public final class ShuffleTransport {
    /**
     * A connection that was silent for this long may be in TCP backoff, or lead to a host that has restarted. All
     * connections are silent while a failure is detected, which takes up to 3 s.
     */
    private static final long STALE_CONNECTION_NS = TimeUnit.SECONDS.toNanos(4);

    private static final int MAX_ADDRESS_BYTES = 512;

    private final Environment environment;
    private final Address address;
    private final Map<String, Link> linksByAddress = new HashMap<>();
    private final Map<Long, Shuffle> shufflesByAttempt = new TreeMap<>();
    private final List<ReplacedLink> replacedLinks = new ArrayList<>();
    private final Map<Integer, Function<Connection, Connection.Listener>> acceptorsByProtocolId = new HashMap<>();

    /** A stale link stays open until {@code attempts} have ended, since either end may send their frames over it. */
    private record ReplacedLink(Link link, Set<Long> attempts) {}

    public ShuffleTransport(Environment environment, Address address) {
        this.environment = environment;
        this.address = address;
    }

    /** Shares the port: {@code acceptor} gets each connection whose first frame begins with the byte {@code protocolId}. */
    public void addProtocol(int protocolId, Function<Connection, Connection.Listener> acceptor) {
        acceptorsByProtocolId.put(protocolId, acceptor);
    }

    public void start() {
        environment
                .network()
                .listen(
                        address,
                        connection -> new ProtocolSelector(firstByte -> acceptorsByProtocolId
                                .getOrDefault(firstByte, this::acceptLink)
                                .apply(connection)));
    }

    private Link acceptLink(Connection connection) {
        Link link = new Link();
        link.connection = connection;
        return link;
    }

    Environment getEnvironment() {
        return environment;
    }

    void addShuffle(long attempt, Shuffle shuffle) {
        shufflesByAttempt.put(attempt, shuffle);
    }

    void removeShuffle(long attempt) {
        shufflesByAttempt.remove(attempt);
        for (ReplacedLink replaced : List.copyOf(replacedLinks)) {
            if (replaced.attempts().remove(attempt) && replaced.attempts().isEmpty()) {
                replaced.link().getConnection().close();
                replacedLinks.remove(replaced);
            }
        }
    }

    /** Keeps a new attempt from using the connection to {@code peer}, unless that has recently carried frames. */
    void discardStaleConnection(Address peer) {
        Link link = linksByAddress.get(peer.toString());
        if (link != null && environment.loop().getNanoTime() - link.lastReceiveNs > STALE_CONNECTION_NS) {
            replacedLinks.add(new ReplacedLink(link, new HashSet<>(shufflesByAttempt.keySet())));
            linksByAddress.remove(peer.toString());
        }
    }

    Connection getOrConnect(Address peer) {
        Link link = linksByAddress.get(peer.toString());
        if (link == null) {
            link = new Link();
            link.connection = environment.network().connect(peer, link);
            link.registerPeer(peer.toString());
            ByteBuf hello = environment
                    .network()
                    .getAllocator()
                    .buffer()
                    .writeByte(FrameHeader.VERSION)
                    .writeByte(FrameHeader.HELLO);
            hello.writeCharSequence(address.toString(), StandardCharsets.UTF_8);
            link.getConnection().sendFrame(hello);
        }
        return link.getConnection();
    }

    private final class Link implements Connection.Listener {
        @Nullable
        Connection connection;

        @Nullable
        String peerAddress;

        long lastReceiveNs = environment.loop().getNanoTime();

        Connection getConnection() {
            return Objects.requireNonNull(connection);
        }

        void registerPeer(String peer) {
            peerAddress = peer;
            linksByAddress.put(peer, this);
        }

        @Override
        public void onFrame(ByteBuf received) {
            ByteBuf frame = received.readerIndex() == 0 ? received : received.slice();
            lastReceiveNs = environment.loop().getNanoTime();
            FrameHeader.requireBytes(frame, FrameHeader.ATTEMPT_OFFSET);
            int version = frame.getUnsignedByte(0);
            int type = frame.getUnsignedByte(FrameHeader.TYPE_OFFSET);
            if (version != FrameHeader.VERSION || type > FrameHeader.PROBE) {
                throw new MalformedFrameException("unsupported shuffle frame version=" + version + " type=" + type);
            }
            if (peerAddress == null) {
                if (type != FrameHeader.HELLO || frame.readableBytes() > MAX_ADDRESS_BYTES) {
                    throw new MalformedFrameException("a shuffle connection must begin with the peer's address");
                }
                registerPeer(frame.skipBytes(FrameHeader.ATTEMPT_OFFSET).toString(StandardCharsets.UTF_8));
                return;
            }
            FrameHeader.requireBytes(frame, FrameHeader.BODY_OFFSET);
            // No member sends before all have prepared, so an unknown attempt has ended.
            Shuffle shuffle = shufflesByAttempt.get(frame.getLong(FrameHeader.ATTEMPT_OFFSET));
            if (shuffle != null) {
                shuffle.receiveFrame(frame);
            }
        }

        @Override
        public void onClose() {
            if (peerAddress != null) {
                linksByAddress.remove(peerAddress, this);
            }
            for (Shuffle shuffle : List.copyOf(shufflesByAttempt.values())) {
                shuffle.handleClose(getConnection());
            }
        }
    }
}
