package dev.gangway.worker.lookup.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.redis.ArrayHeaderRedisMessage;
import io.netty.handler.codec.redis.BulkStringHeaderRedisMessage;
import io.netty.handler.codec.redis.BulkStringRedisContent;
import io.netty.handler.codec.redis.FullBulkStringRedisMessage;
import io.netty.handler.codec.redis.InlineCommandRedisMessage;
import io.netty.handler.codec.redis.LastBulkStringRedisContent;
import io.netty.handler.codec.redis.RedisCodecException;
import io.netty.handler.codec.redis.RedisDecoder;
import io.netty.handler.codec.redis.RedisMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** Assembles the parts that Netty decodes into commands. Netty's aggregators would buffer up to 512 MiB for each argument. */
final class RedisCommandReader extends SimpleChannelInboundHandler<RedisMessage> {
    /** Above the limit of keys, so that a request with a few more gets that error and keeps its connection. */
    private static final int MAX_ARGUMENT_COUNT = 1 << 16;

    static final int MAX_COMMAND_BYTES = 1 << 20;

    /** The memory of an array and of its reference. */
    static final int ARGUMENT_OVERHEAD_BYTES = 16;

    private static final Pattern WHITESPACE = Pattern.compile("\\s+");

    private final ClientConnection client;
    private final RedisCommands commands;
    private List<byte[]> arguments = List.of();
    private long remainingCount;
    private int commandBytes;
    private int argumentOffset;
    private boolean failed;

    RedisCommandReader(ClientConnection client) {
        this.client = client;
        commands = new RedisCommands(client);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, RedisMessage message) {
        if (failed) {
            return;
        }
        if (remainingCount == 0) {
            beginCommand(message);
        } else if (message instanceof BulkStringHeaderRedisMessage header) {
            beginArgument(header.bulkStringLength());
        } else if (message instanceof FullBulkStringRedisMessage empty) {
            beginArgument(empty.content().readableBytes());
            addContent(empty);
        } else if (message instanceof BulkStringRedisContent content) {
            addContent(content);
        } else {
            failConnection("each argument must be a bulk string");
        }
        client.setRequestBytes(commandBytes + commands.getQueuedBytes());
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause.getCause() instanceof RedisCodecException) {
            failConnection("expected an array of bulk strings, or an inline command");
        } else {
            context.fireExceptionCaught(cause);
        }
    }

    private void beginCommand(RedisMessage message) {
        if (message instanceof ArrayHeaderRedisMessage header && header.length() <= MAX_ARGUMENT_COUNT) {
            remainingCount = Math.max(0, header.length());
            arguments = new ArrayList<>(2);
        } else if (message instanceof InlineCommandRedisMessage line) {
            List<byte[]> words = WHITESPACE
                    .splitAsStream(line.content())
                    .filter(word -> !word.isEmpty())
                    .map(word -> word.getBytes(UTF_8))
                    .toList();
            if (!words.isEmpty()) {
                commands.executeCommand(words);
            }
        } else {
            failConnection("expected an array of at most " + MAX_ARGUMENT_COUNT + " bulk strings");
        }
    }

    private void beginArgument(int byteCount) {
        if (byteCount > MAX_COMMAND_BYTES - commandBytes - ARGUMENT_OVERHEAD_BYTES) {
            failConnection("a command may have " + MAX_COMMAND_BYTES + " bytes");
            return;
        }
        commandBytes += byteCount + ARGUMENT_OVERHEAD_BYTES;
        arguments.add(new byte[byteCount]);
        argumentOffset = 0;
    }

    private void addContent(BulkStringRedisContent part) {
        if (failed) {
            return;
        }
        ByteBuf content = part.content();
        content.getBytes(
                content.readerIndex(), arguments.get(arguments.size() - 1), argumentOffset, content.readableBytes());
        argumentOffset += content.readableBytes();
        if (part instanceof LastBulkStringRedisContent && --remainingCount == 0) {
            commands.executeCommand(arguments);
            arguments = List.of();
            commandBytes = 0;
        }
    }

    private void failConnection(String cause) {
        if (failed) {
            return;
        }
        failed = true;
        // Without the decoder, further input is discarded.
        client.getChannel().pipeline().remove(RedisDecoder.class);
        commands.replyError("ERR Protocol error: " + cause);
        client.closeAfterResponses();
    }
}
