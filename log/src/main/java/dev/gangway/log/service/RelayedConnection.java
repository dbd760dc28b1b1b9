package dev.gangway.log.service;

import dev.gangway.runtime.Address;
import dev.gangway.runtime.Connection;
import dev.gangway.runtime.Network;
import io.netty.buffer.ByteBuf;

/** Forwards a worker's frames to another log node and back, without decoding them. Either side's close ends both. */
final class RelayedConnection implements Connection.Listener {
    private final Connection worker;
    private final Connection target;

    RelayedConnection(Network network, Connection worker, Address targetAddress) {
        this.worker = worker;
        target = network.connect(targetAddress, this);
    }

    void forwardRequest(ByteBuf frame) {
        forwardFrame(frame, target);
    }

    @Override
    public void onFrame(ByteBuf frame) {
        forwardFrame(frame, worker);
    }

    private void forwardFrame(ByteBuf frame, Connection recipient) {
        if (recipient.getPendingBytes() > InboundConnection.MAX_PENDING_BYTES) {
            onClose();
        } else {
            recipient.sendFrame(frame.retainedSlice());
        }
    }

    @Override
    public void onClose() {
        worker.close();
        target.close();
    }
}
