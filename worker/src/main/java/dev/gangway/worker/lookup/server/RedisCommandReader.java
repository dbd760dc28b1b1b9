package dev.gangway.worker.lookup.server;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.util.ByteProcessor;
import java.net.ProtocolException;
import java.util.ArrayList;
import java.util.List;

/**
 * Decodes commands as Redis does: an array of bulk strings, or else a line. Netty's decoder refuses a line that ends with a line
 * feed alone, and its aggregators would buffer up to 512 MiB for each argument.
 */
final class RedisCommandReader extends ByteToMessageDecoder {
    /** Above the limit of keys, so that a request with a few more gets that error and keeps its connection. */
    private static final int MAX_ARGUMENT_COUNT = 1 << 16;

    static final int MAX_COMMAND_BYTES = 1 << 20;

    /** As in Redis. */
    private static final int MAX_LINE_BYTES = 64 << 10;

    /** The memory of an array and of its reference. */
    private static final int ARGUMENT_OVERHEAD_BYTES = 16;

    private static final int MAX_DIGIT_COUNT = 18;
    private static final short CRLF = '\r' << 8 | '\n';
    private static final int NO_ARGUMENT = -1;

    private final ClientConnection client;
    private final RedisCommands commands;
    private List<byte[]> arguments = List.of();
    private long remainingCount;
    private int commandBytes;

    /** The bytes that the last of {@link #arguments} has received, or {@link #NO_ARGUMENT} once it is complete. */
    private int argumentOffset = NO_ARGUMENT;

    private boolean failed;

    RedisCommandReader(ClientConnection client) {
        this.client = client;
        commands = new RedisCommands(client);
    }

    static long computeMemoryBytes(List<byte[]> command) {
        long byteCount = 0;
        for (byte[] argument : command) {
            byteCount += argument.length + ARGUMENT_OVERHEAD_BYTES;
        }
        return byteCount;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
        try {
            boolean hasProgress = !failed;
            while (hasProgress && input.isReadable()) {
                hasProgress = argumentOffset == NO_ARGUMENT ? readLine(input) : readArgument(input);
            }
        } catch (ProtocolException e) {
            failed = true;
            commands.replyError("ERR Protocol error: " + e.getMessage());
            client.closeAfterResponses();
        }
        if (failed) {
            input.skipBytes(input.readableBytes());
        }
        client.setRequestBytes(commandBytes + commands.getQueuedBytes() + input.readableBytes());
    }

    /** Returns false if the line is incomplete. */
    private boolean readLine(ByteBuf input) throws ProtocolException {
        int startIndex = input.readerIndex();
        byte type = input.getByte(startIndex);
        if (remainingCount > 0 && type != '$') {
            throw new ProtocolException("each argument must be a bulk string");
        }
        int endIndex = input.forEachByte(ByteProcessor.FIND_LF);
        if ((endIndex < 0 ? input.writerIndex() : endIndex) - startIndex > MAX_LINE_BYTES) {
            throw new ProtocolException("a line may have " + MAX_LINE_BYTES + " bytes");
        } else if (endIndex < 0) {
            return false;
        }
        if (remainingCount > 0) {
            beginArgument(parseLength(input, startIndex + 1, endIndex));
        } else if (type == '*') {
            beginCommand(parseLength(input, startIndex + 1, endIndex));
        } else {
            executeCommand(InlineCommands.splitArguments(input.slice(startIndex, endIndex - startIndex)));
        }
        input.readerIndex(endIndex + 1);
        return true;
    }

    /** {@code endIndex} is that of the line feed. */
    private static long parseLength(ByteBuf input, int startIndex, int endIndex) throws ProtocolException {
        boolean isNegative = input.getByte(startIndex) == '-';
        int firstIndex = startIndex + (isNegative ? 1 : 0);
        int digitCount = endIndex - 1 - firstIndex;
        boolean isValid = digitCount > 0 && digitCount <= MAX_DIGIT_COUNT && input.getShort(endIndex - 1) == CRLF;
        long length = 0;
        for (int index = 0; isValid && index < digitCount; index++) {
            int digit = input.getByte(firstIndex + index) - '0';
            isValid = digit >= 0 && digit <= 9;
            length = 10 * length + digit;
        }
        if (!isValid) {
            throw new ProtocolException("expected an array of bulk strings, or an inline command");
        }
        return isNegative ? -length : length;
    }

    private void beginCommand(long argumentCount) throws ProtocolException {
        if (argumentCount > MAX_ARGUMENT_COUNT) {
            throw new ProtocolException("expected an array of at most " + MAX_ARGUMENT_COUNT + " bulk strings");
        }
        remainingCount = Math.max(0, argumentCount);
        arguments = new ArrayList<>(2);
    }

    private void beginArgument(long byteCount) throws ProtocolException {
        if (byteCount < 0) {
            throw new ProtocolException("each argument must be a bulk string");
        } else if (byteCount > MAX_COMMAND_BYTES - commandBytes - ARGUMENT_OVERHEAD_BYTES) {
            throw new ProtocolException("a command may have " + MAX_COMMAND_BYTES + " bytes");
        }
        commandBytes += (int) byteCount + ARGUMENT_OVERHEAD_BYTES;
        arguments.add(new byte[(int) byteCount]);
        argumentOffset = 0;
    }

    /** Returns false if the argument is incomplete. */
    private boolean readArgument(ByteBuf input) throws ProtocolException {
        byte[] argument = arguments.get(arguments.size() - 1);
        int byteCount = Math.min(input.readableBytes(), argument.length - argumentOffset);
        input.readBytes(argument, argumentOffset, byteCount);
        argumentOffset += byteCount;
        if (input.readableBytes() < Short.BYTES) {
            return false;
        } else if (input.readShort() != CRLF) {
            throw new ProtocolException("expected CR LF after a bulk string of " + argument.length + " bytes");
        }
        argumentOffset = NO_ARGUMENT;
        if (--remainingCount == 0) {
            executeCommand(arguments);
            arguments = List.of();
            commandBytes = 0;
        }
        return true;
    }

    private void executeCommand(List<byte[]> command) {
        if (!command.isEmpty()) {
            long queuedBytes = commands.getQueuedBytes();
            commands.executeCommand(command);
            // A command that MULTI has queued counts from its EXEC.
            client.addSubmittedBytes(
                    Math.max(0, computeMemoryBytes(command) + queuedBytes - commands.getQueuedBytes()));
        }
    }
}
