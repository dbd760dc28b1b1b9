package dev.gangway.log.kafka.wire;

import dev.gangway.protocol.control.NodeMessage;

/** Builds the message by which the coordinator applies a client's change. */
public interface ChangeFactory {
    NodeMessage createMessage(long requestId, long changeNumber);
}
