package dev.gangway.verifier.lookup;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;

/** A blocking connection that sends commands, and reads replies that are one bulk string or an error. */
public final class RedisConnection implements Closeable {
    private static final int TIMEOUT_MS = 3_000;

    private final Socket socket;
    private final DataInputStream input;
    private final OutputStream output;

    /** A value, or with {@code isError} an error's message. */
    public record Reply(String text, boolean isError) {}

    /** {@code server} is {@code HOST:PORT}. */
    public RedisConnection(String server, @Nullable SSLContext sslContext) throws IOException {
        URI address = URI.create("redis://" + server);
        socket = sslContext == null
                ? new Socket()
                : sslContext.getSocketFactory().createSocket();
        try {
            if (socket instanceof SSLSocket tls) {
                SSLParameters parameters = tls.getSSLParameters();
                parameters.setEndpointIdentificationAlgorithm("HTTPS");
                tls.setSSLParameters(parameters);
            }
            socket.setTcpNoDelay(true);
            socket.setSoTimeout(TIMEOUT_MS);
            socket.connect(new InetSocketAddress(address.getHost(), address.getPort()), TIMEOUT_MS);
            input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
            output = new BufferedOutputStream(socket.getOutputStream());
        } catch (IOException e) {
            socket.close();
            throw e;
        }
    }

    /** The command leaves with the next {@link #flushCommands}. */
    public void writeCommand(String... arguments) throws IOException {
        output.write(("*" + arguments.length + "\r\n").getBytes(UTF_8));
        for (String argument : arguments) {
            output.write(("$" + argument.getBytes(UTF_8).length + "\r\n" + argument + "\r\n").getBytes(UTF_8));
        }
    }

    public void flushCommands() throws IOException {
        output.flush();
    }

    public Reply readReply() throws IOException {
        byte type = input.readByte();
        StringBuilder line = new StringBuilder();
        for (byte next = input.readByte(); next != '\n'; next = input.readByte()) {
            line.append((char) next);
        }
        String text = line.toString().strip();
        if (type != '$' || text.startsWith("-")) {
            return new Reply(text, type != '+');
        }
        byte[] content = new byte[Integer.parseInt(text) + 2];
        input.readFully(content);
        return new Reply(new String(content, 0, content.length - 2, UTF_8), false);
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
