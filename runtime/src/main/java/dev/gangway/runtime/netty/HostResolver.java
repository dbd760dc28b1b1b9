package dev.gangway.runtime.netty;

import dev.gangway.runtime.Address;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Runs the system's blocking name lookup off the event loops, at most once at a time for each address. */
final class HostResolver implements AutoCloseable {
    private final ExecutorService executor = Executors.newCachedThreadPool(new DefaultThreadFactory("resolver", true));
    private final ConcurrentMap<Address, CompletableFuture<InetSocketAddress>> lookups = new ConcurrentHashMap<>();

    /** The result is unresolved if the host is unknown. */
    CompletableFuture<InetSocketAddress> resolveAddress(Address address) {
        if (NetUtil.isValidIpV4Address(address.host()) || NetUtil.isValidIpV6Address(address.host())) {
            return CompletableFuture.completedFuture(resolveBlocking(address));
        }
        CompletableFuture<InetSocketAddress> lookup = lookups.computeIfAbsent(
                address, key -> CompletableFuture.supplyAsync(() -> resolveBlocking(key), executor));
        return lookup.whenComplete((result, error) -> lookups.remove(address, lookup));
    }

    static InetSocketAddress resolveBlocking(Address address) {
        return new InetSocketAddress(address.host(), address.port());
    }

    @Override
    public void close() {
        executor.shutdown();
    }
}
