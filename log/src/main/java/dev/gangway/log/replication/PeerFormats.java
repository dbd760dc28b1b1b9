package dev.gangway.log.replication;

import dev.gangway.log.replication.PeerMessage.Ack;
import dev.gangway.log.replication.PeerMessage.KeepAlive;
import dev.gangway.log.replication.PeerMessage.Replicate;
import dev.gangway.protocol.wire.BinaryFormat;

/** The formats of the messages of every replicated write. A change needs a new {@link PeerMessage#VERSION}. */
final class PeerFormats {
    static final BinaryFormat<Replicate> REPLICATE = new BinaryFormat<>(
            Replicate.class,
            (out, replicate) -> out.writeLong(replicate.sessionId())
                    .writeLong(replicate.commitPosition())
                    .writeLong(replicate.joinPosition()),
            in -> new Replicate(in.readLong(), in.readLong(), in.readLong()));

    static final BinaryFormat<Ack> ACK = new BinaryFormat<>(
            Ack.class,
            (out, ack) -> out.writeLong(ack.sessionId()).writeLong(ack.syncedPosition()),
            in -> new Ack(in.readLong(), in.readLong()));

    static final BinaryFormat<KeepAlive> KEEP_ALIVE =
            new BinaryFormat<>(KeepAlive.class, (out, keepAlive) -> {}, in -> new KeepAlive());

    private PeerFormats() {}
}
