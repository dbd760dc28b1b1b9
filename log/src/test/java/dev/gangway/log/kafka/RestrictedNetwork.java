package dev.gangway.log.kafka;

import dev.gangway.runtime.Address;
import dev.gangway.runtime.Connection;
import dev.gangway.runtime.Environment;
import dev.gangway.runtime.Network;
import dev.gangway.runtime.Role;
import io.netty.buffer.ByteBufAllocator;
import java.lang.reflect.Proxy;
import java.util.Set;
import java.util.function.Function;

/** Gives every accepted connection the same roles, as a certificate would. */
record RestrictedNetwork(Network delegate, Set<Role> roles) implements Network {
    static Environment restrictRoles(Environment environment, Set<Role> roles) {
        return new Environment(environment.loop(), new RestrictedNetwork(environment.network(), roles));
    }

    @Override
    public void listen(Address address, Function<Connection, Connection.Listener> acceptor) {
        delegate.listen(
                address,
                connection -> acceptor.apply((Connection) Proxy.newProxyInstance(
                        Connection.class.getClassLoader(),
                        new Class<?>[] {Connection.class},
                        (proxy, method, arguments) -> method.getName().equals("hasRole")
                                ? roles.contains((Role) arguments[0])
                                : method.invoke(connection, arguments))));
    }

    @Override
    public Connection connect(Address address, Connection.Listener listener) {
        return delegate.connect(address, listener);
    }

    @Override
    public ByteBufAllocator getAllocator() {
        return delegate.getAllocator();
    }
}
