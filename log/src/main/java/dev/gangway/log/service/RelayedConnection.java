package dev.gangway.log.service;

import dev.gangway.log.memory.ResponseBudget;
import dev.gangway.runtime.Address;
import dev.gangway.runtime.Connection;
import dev.gangway.runtime.Network;
import io.netty.buffer.ByteBuf;

/** Forwards a worker's frames to another log node and back, without decoding them. Either side's close ends both. So does
 * a frame that exceeds the budget, since the worker has the direct path too. */
final class RelayedConnection implements Connection.Listener {
    private final Connection worker;
    private final Connection target;
    private final ResponseBudget.Account account;

    RelayedConnection(Network network, ResponseBudget budget, Connection worker, Address targetAddress) {
        this.worker = worker;
        target = network.connect(targetAddress, this);
        account = budget.openAccount(() -> worker.getPendingBytes() + target.getPendingBytes(), this::onClose);
    }

    void forwardRequest(ByteBuf frame) {
        forwardFrame(frame, target);
    }

    @Override
    public void onFrame(ByteBuf frame) {
        forwardFrame(frame, worker);
    }

    private void forwardFrame(ByteBuf frame, Connection recipient) {
        if (account.canSend(frame.readableBytes())) {
            recipient.sendFrame(frame.retainedSlice());
            account.updateUnsentBytes();
        } else {
            onClose();
        }
    }

    @Override
    public void onClose() {
        worker.close();
        target.close();
        account.updateUnsentBytes();
    }
}
