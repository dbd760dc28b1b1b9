package dev.gangway.log.kafka;

import dev.gangway.runtime.Address;
import dev.gangway.runtime.Connection;
import dev.gangway.runtime.Environment;
import dev.gangway.runtime.Network;
import dev.gangway.runtime.PeerIdentity;
import dev.gangway.runtime.Permissions;
import io.netty.buffer.ByteBufAllocator;
import java.lang.reflect.Proxy;
import java.util.function.Consumer;
import java.util.function.Function;

/** Gives every accepted connection the same permissions, as a certificate would. */
record RestrictedNetwork(Network delegate, Permissions permissions) implements Network {
    static Environment restrictPermissions(Environment environment, Permissions permissions) {
        return new Environment(environment.loop(), new RestrictedNetwork(environment.network(), permissions));
    }

    @Override
    public void listen(Address address, Function<Connection, Connection.Listener> acceptor) {
        delegate.listen(
                address,
                connection -> acceptor.apply((Connection) Proxy.newProxyInstance(
                        Connection.class.getClassLoader(),
                        new Class<?>[] {Connection.class},
                        (proxy, method, arguments) -> method.getName().equals("getPeerIdentity")
                                ? new PeerIdentity(permissions, null)
                                : method.invoke(connection, arguments))));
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
