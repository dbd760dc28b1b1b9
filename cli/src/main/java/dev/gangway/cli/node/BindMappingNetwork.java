package dev.gangway.cli.node;

import dev.gangway.runtime.Address;
import dev.gangway.runtime.Connection;
import dev.gangway.runtime.Network;
import io.netty.buffer.ByteBufAllocator;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** Binds {@code toBindAddress} of each address, so that the components of a node know only advertised addresses. */
record BindMappingNetwork(Network delegate, UnaryOperator<Address> toBindAddress) implements Network {
    @Override
    public void listen(Address address, Function<Connection, Connection.Listener> acceptor) {
        delegate.listen(toBindAddress.apply(address), acceptor);
    }

    @Override
    public void listenForClients(Address address, Function<Connection, Connection.Listener> acceptor) {
        delegate.listenForClients(toBindAddress.apply(address), acceptor);
    }

    @Override
    public Connection connect(Address address, Connection.Listener listener) {
        return delegate.connect(address, listener);
    }

    @Override
    public void probeAddress(Address address, Runnable onHandshake) {
        delegate.probeAddress(address, onHandshake);
    }

    @Override
    public Runnable watchAddress(Address address, Consumer<Boolean> onEnd) {
        return delegate.watchAddress(address, onEnd);
    }

    @Override
    public ByteBufAllocator getAllocator() {
        return delegate.getAllocator();
    }
}
