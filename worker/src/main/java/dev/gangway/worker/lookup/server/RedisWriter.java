package dev.gangway.worker.lookup.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import org.jspecify.annotations.Nullable;

/** Encodes replies in RESP2 or RESP3. Current clients ask for RESP3, whose maps and nulls Netty's encoder does not have. */
final class RedisWriter {
    private static final int LINE_END = '\r' << Byte.SIZE | '\n';

    private final Channel channel;
    private @Nullable ByteBuf output;
    private int protocolVersion = 2;

    RedisWriter(Channel channel) {
        this.channel = channel;
    }

    int getProtocolVersion() {
        return protocolVersion;
    }

    void setProtocolVersion(int version) {
        protocolVersion = version;
    }

    void writeStatus(String text) {
        writeLine('+', text);
    }

    void writeError(String text) {
        writeLine('-', text);
    }

    void writeInteger(long value) {
        writeLine(':', Long.toString(value));
    }

    void writeArrayHeader(int elementCount) {
        writeLine('*', Integer.toString(elementCount));
    }

    void writeMapHeader(int entryCount) {
        writeLine(
                protocolVersion == 2 ? '*' : '%', Integer.toString(protocolVersion == 2 ? 2 * entryCount : entryCount));
    }

    void writeBytes(byte[] content) {
        writeLine('$', Integer.toString(content.length)).writeBytes(content).writeShort(LINE_END);
    }

    void writeText(@Nullable String text) {
        if (text != null) {
            writeBytes(text.getBytes(UTF_8));
        } else if (protocolVersion == 2) {
            writeLine('$', "-1");
        } else {
            writeLine('_', "");
        }
    }

    /** Passes the replies to the channel, without a flush. */
    @SuppressWarnings("FutureReturnValueIgnored") // A void promise reports a failure to the pipeline.
    void submitOutput() {
        ByteBuf replies = output;
        output = null;
        if (replies != null) {
            channel.write(replies, channel.voidPromise());
        }
    }

    private ByteBuf writeLine(char type, String text) {
        if (output == null) {
            output = channel.alloc().ioBuffer();
        }
        output.writeByte(type).writeCharSequence(text, UTF_8);
        return output.writeShort(LINE_END);
    }
}
