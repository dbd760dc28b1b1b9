package dev.gangway.runtime.netty;

import dev.gangway.runtime.Disk;
import dev.gangway.runtime.Environment;
import dev.gangway.runtime.EventLoop;
import dev.gangway.runtime.file.FileDisk;
import dev.gangway.runtime.tls.TlsCredentials;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.IoEventLoop;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Owns the threads, sockets and files of one node. Thread-safe. */
public final class NettyRuntime implements AutoCloseable {
    /** The exit code after an invariant violation or an {@link OutOfMemoryError}. */
    public static final int FATAL_EXIT_CODE = 70;

    private static final Logger LOG = LoggerFactory.getLogger(NettyRuntime.class);
    private static final long SHUTDOWN_TIMEOUT_MS = 5_000;

    private final ByteBufAllocator allocator = PooledByteBufAllocator.DEFAULT;
    private final Transport transport = Transport.selectAvailable();
    private final HostResolver resolver = new HostResolver();
    private final @Nullable TlsContexts tls;
    private final Consumer<Throwable> fatalErrorHandler;
    private final List<NettyEventLoop> loops = new ArrayList<>();
    private final List<IoEventLoop> threads = new ArrayList<>();
    private final List<FileDisk> disks = new ArrayList<>();

    /** A runtime without TLS. */
    public NettyRuntime() {
        this(null);
    }

    /** With {@code credentials}, every connection uses mutual TLS. */
    public NettyRuntime(@Nullable TlsCredentials credentials) {
        this(credentials, NettyRuntime::haltProcess);
    }

    /** {@code fatalErrorHandler} receives whatever escapes a task or a callback, instead of the process halting. */
    public NettyRuntime(@Nullable TlsCredentials credentials, Consumer<Throwable> fatalErrorHandler) {
        this.tls = credentials == null ? null : TlsContexts.createContexts(credentials);
        this.fatalErrorHandler = fatalErrorHandler;
    }

    /**
     * Creates an event loop. Its threads are not daemon threads, so they keep the process alive until {@link #close}.
     *
     * @param name of the thread
     * @param ioThreadCount threads that read and write sockets and pass frames to the loop in batches; with 0 the loop
     *     does its own socket I/O
     */
    public synchronized Environment createEnvironment(String name, int ioThreadCount) {
        if (ioThreadCount < 0) {
            throw new IllegalArgumentException("ioThreadCount=" + ioThreadCount + " must not be negative");
        }
        IoEventLoop thread = createThread(name);
        List<IoEventLoop> ioThreads = new ArrayList<>();
        for (int index = 0; index < ioThreadCount; index++) {
            ioThreads.add(createThread(name + "-io-" + index));
        }
        if (ioThreads.isEmpty()) {
            ioThreads.add(thread);
        }
        NettyEventLoop loop = new NettyEventLoop(thread, ioThreads, fatalErrorHandler);
        loops.add(loop);
        return new Environment(loop, new NettyNetwork(loop, ioThreads, transport, allocator, resolver, tls));
    }

    /**
     * Opens {@code dataDirectory}, creating it if needed, and locks it until {@link #close}.
     *
     * @param loop runs the callbacks
     * @throws IOException also if another process holds the lock
     */
    public synchronized Disk openDisk(Path dataDirectory, EventLoop loop) throws IOException {
        FileDisk disk = new FileDisk(dataDirectory, loop, allocator, fatalErrorHandler);
        disks.add(disk);
        return disk;
    }

    /** Stops all callbacks, closes all sockets and waits for the submitted disk operations. Not for an event loop. */
    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // terminationFuture is the same future
    public synchronized void close() {
        loops.forEach(NettyEventLoop::stop);
        resolver.close();
        for (IoEventLoop thread : threads) {
            thread.shutdownGracefully(0, SHUTDOWN_TIMEOUT_MS, TimeUnit.MILLISECONDS);
        }
        for (IoEventLoop thread : threads) {
            thread.terminationFuture().awaitUninterruptibly(SHUTDOWN_TIMEOUT_MS);
        }
        disks.forEach(FileDisk::close);
    }

    /** The thread of a loop of {@link #createEnvironment}, for a server with a Netty pipeline of its own. */
    public static IoEventLoop getThread(EventLoop loop) {
        return ((NettyEventLoop) loop).getThread();
    }

    private IoEventLoop createThread(String name) {
        IoEventLoop thread = new FairIoEventLoop(name, transport.createIoHandlerFactory(), fatalErrorHandler);
        threads.add(thread);
        return thread;
    }

    private static void haltProcess(Throwable error) {
        try {
            LOG.error(
                    "Halting after an error on thread {}",
                    Thread.currentThread().getName(),
                    error);
        } finally {
            Runtime.getRuntime().halt(FATAL_EXIT_CODE);
        }
    }
}
