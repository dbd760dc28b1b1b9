package dev.gangway.worker.lookup.server;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.gangway.worker.lookup.LookupRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Executes one connection's Redis commands: the lookups, and those that clients send by themselves. */
final class RedisCommands {
    private static final JsonFactory JSON = new JsonFactory();
    private static final Pattern COMMAND_NAME = Pattern.compile("[A-Z._]{1,32}");

    /** Clients choose their handshake by it. */
    private static final String REDIS_VERSION = "6.0.0";

    /** {@code EXEC} submits all of them at once. */
    private static final int MAX_QUEUED_COMMANDS = 1 << 13;

    /** The message is the reply's text. */
    private static final class InvalidCommandException extends RuntimeException {
        private static final long serialVersionUID = 1L;

        InvalidCommandException(String message) {
            super(message, null, false, false);
        }
    }

    private final ClientConnection client;
    private final RedisWriter writer;

    /** The commands since {@code MULTI}, which redis-py sends around every pipeline by default. */
    private @Nullable List<List<byte[]>> queuedCommands;

    private long queuedBytes;

    RedisCommands(ClientConnection client) {
        this.client = client;
        writer = new RedisWriter(client.getChannel());
        client.setOutputWriter(writer::submitOutput);
    }

    long getQueuedBytes() {
        return queuedBytes;
    }

    void replyError(String text) {
        client.runInOrder(() -> writer.writeError(text));
    }

    /** {@code command} has the name and then the arguments. */
    void executeCommand(List<byte[]> command) {
        String name = readKeyword(command.get(0));
        try {
            if (queuedCommands == null) {
                executeCommand(name, command.subList(1, command.size()));
            } else {
                continueTransaction(name, command, queuedCommands);
            }
        } catch (InvalidCommandException e) {
            replyError(String.valueOf(e.getMessage()));
        }
    }

    private void executeCommand(String name, List<byte[]> arguments) {
        switch (name) {
            case "GET" ->
                submitLookup(
                        new LookupRequest(List.of(
                                parseKey(requireCount(name, arguments, 1, 1).get(0)))),
                        answers -> writer.writeBytes(answers.get(0)));
            case "MGET" ->
                submitLookup(createRequest(requireCount(name, arguments, 1, Integer.MAX_VALUE)), answers -> {
                    writer.writeArrayHeader(answers.size());
                    answers.forEach(writer::writeBytes);
                });
            case "GANGWAY.GET" ->
                submitLookup(
                        new LookupRequest(
                                List.of(parseKey(
                                        requireCount(name, arguments, 3, 3).get(0))),
                                parseLong("MIN_WINDOW_END", arguments.get(1)),
                                parseLong("TIMEOUT_MS", arguments.get(2))),
                        answers -> writer.writeBytes(answers.get(0)));
            case "HGETALL" ->
                submitHashLookup(requireCount(name, arguments, 1, 1), fields -> {
                    writer.writeMapHeader(fields.size());
                    fields.forEach((field, value) -> {
                        writer.writeText(field);
                        writer.writeText(value);
                    });
                });
            case "HGET" ->
                submitHashLookup(requireCount(name, arguments, 2, 2), fields -> writeFields(fields, arguments));
            case "HMGET" ->
                submitHashLookup(requireCount(name, arguments, 2, LookupRequest.MAX_KEY_COUNT), fields -> {
                    writer.writeArrayHeader(arguments.size() - 1);
                    writeFields(fields, arguments);
                });
            default -> executeConnectionCommand(name, arguments);
        }
    }

    private void executeConnectionCommand(String name, List<byte[]> arguments) {
        switch (name) {
            case "PING", "ECHO" -> {
                if (requireCount(name, arguments, name.equals("PING") ? 0 : 1, 1)
                        .isEmpty()) {
                    replyStatus("PONG");
                } else {
                    client.runInOrder(() -> writer.writeBytes(arguments.get(0)));
                }
            }
            case "HELLO" -> replyHello(arguments);
            case "AUTH" -> throw createAuthenticationError();
            case "SELECT" -> {
                if (parseLong(
                                "the database index",
                                requireCount(name, arguments, 1, 1).get(0))
                        != 0) {
                    throw new InvalidCommandException("ERR only database 0 exists");
                }
                replyStatus("OK");
            }
            case "CLIENT" -> {
                if (!List.of("SETINFO", "SETNAME")
                        .contains(readKeyword(requireCount(name, arguments, 1, Integer.MAX_VALUE)
                                .get(0)))) {
                    throw new InvalidCommandException("ERR unknown subcommand; CLIENT has SETINFO and SETNAME");
                }
                replyStatus("OK");
            }
            case "INFO" ->
                client.runInOrder(() -> writer.writeText("# Server\r\nredis_version:" + REDIS_VERSION
                        + "\r\nserver_name:gangway\r\nredis_mode:standalone\r\nloading:0\r\nrole:master\r\n"));
            case "MULTI" -> {
                queuedCommands = new ArrayList<>();
                replyStatus("OK");
            }
            case "EXEC", "DISCARD" -> throw new InvalidCommandException("ERR " + name + " without MULTI");
            case "QUIT" -> {
                replyStatus("OK");
                client.closeAfterResponses();
            }
            default ->
                throw new InvalidCommandException(
                        "ERR unknown command '" + (COMMAND_NAME.matcher(name).matches() ? name : "?")
                                + "'; Gangway is read-only, and answers GET, MGET, HGET, HMGET, HGETALL and GANGWAY.GET");
        }
    }

    private void continueTransaction(String name, List<byte[]> command, List<List<byte[]>> commands) {
        if (name.equals("MULTI")) {
            throw new InvalidCommandException("ERR MULTI calls can not be nested");
        } else if (!name.equals("EXEC") && !name.equals("DISCARD")) {
            queuedBytes += RedisCommandReader.computeMemoryBytes(command);
            commands.add(command);
            if (commands.size() > MAX_QUEUED_COMMANDS || queuedBytes > RedisCommandReader.MAX_COMMAND_BYTES) {
                replyError("ERR MULTI may have " + MAX_QUEUED_COMMANDS + " commands and "
                        + RedisCommandReader.MAX_COMMAND_BYTES + " bytes; use a pipeline without it");
                client.closeAfterResponses();
                commands.clear();
            }
            replyStatus("QUEUED");
            return;
        }
        queuedCommands = null;
        queuedBytes = 0;
        if (name.equals("DISCARD")) {
            replyStatus("OK");
        } else {
            client.runInOrder(() -> writer.writeArrayHeader(commands.size()));
            commands.forEach(this::executeCommand);
        }
    }

    private void replyHello(List<byte[]> arguments) {
        long version = arguments.isEmpty() ? 0 : parseLong("the protocol version", arguments.get(0));
        if (!arguments.isEmpty() && version != 2 && version != 3) {
            throw new InvalidCommandException("NOPROTO unsupported protocol version");
        } else if (arguments.size() > 1 && readKeyword(arguments.get(1)).equals("AUTH")) {
            throw createAuthenticationError();
        }
        client.runInOrder(() -> {
            writer.setProtocolVersion(arguments.isEmpty() ? writer.getProtocolVersion() : (int) version);
            writer.writeMapHeader(7);
            List.of("server", "gangway", "version", REDIS_VERSION, "mode", "standalone", "role", "master", "proto")
                    .forEach(writer::writeText);
            writer.writeInteger(writer.getProtocolVersion());
            writer.writeText("id");
            writer.writeInteger(Integer.toUnsignedLong(client.getChannel().id().hashCode()));
            writer.writeText("modules");
            writer.writeArrayHeader(0);
        });
    }

    private void replyStatus(String text) {
        client.runInOrder(() -> writer.writeStatus(text));
    }

    private void submitLookup(LookupRequest request, Consumer<List<byte[]>> onAnswers) {
        client.submitRequest(request, onAnswers, error -> {
            String code =
                    switch (error.kind()) {
                        case INVALID, NOT_FOUND -> "ERR ";
                        case FORBIDDEN -> "NOPERM ";
                        case UNAVAILABLE, OVERLOADED -> "TRYAGAIN ";
                    };
            writer.writeError(code + error.message());
        });
    }

    /** The first argument is the key. */
    private void submitHashLookup(List<byte[]> arguments, Consumer<Map<String, String>> onFields) {
        submitLookup(
                new LookupRequest(List.of(parseKey(arguments.get(0)))),
                answers -> onFields.accept(parseFields(answers.get(0))));
    }

    private void writeFields(Map<String, String> fields, List<byte[]> arguments) {
        arguments.stream().skip(1).forEach(field -> writer.writeText(fields.get(new String(field, UTF_8))));
    }

    /** A number keeps its text. A hash has no null, so such a field is absent. */
    private static Map<String, String> parseFields(byte[] answer) {
        Map<String, String> fields = new LinkedHashMap<>();
        try (JsonParser parser = JSON.createParser(answer)) {
            parser.nextToken();
            for (String field = parser.nextFieldName(); field != null; field = parser.nextFieldName()) {
                if (parser.nextToken() != JsonToken.VALUE_NULL) {
                    fields.put(field, parser.getText());
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return fields;
    }

    private static LookupRequest createRequest(List<byte[]> names) {
        List<LookupRequest.StageKey> keys = new ArrayList<>(names.size());
        names.forEach(name -> keys.add(parseKey(name)));
        return new LookupRequest(keys);
    }

    /** A topic's name has no colon, and a key may have any. */
    private static LookupRequest.StageKey parseKey(byte[] name) {
        for (int index = 0; index < name.length; index++) {
            if (name[index] == ':') {
                return new LookupRequest.StageKey(
                        new String(name, 0, index, US_ASCII), Arrays.copyOfRange(name, index + 1, name.length));
            }
        }
        throw new InvalidCommandException("ERR a key has the form OUTPUT_TOPIC:KEY, such as card-counts:1001");
    }

    private static long parseLong(String parameter, byte[] text) {
        try {
            return Long.parseLong(new String(text, US_ASCII));
        } catch (NumberFormatException e) {
            throw new InvalidCommandException("ERR " + parameter + " must be an integer");
        }
    }

    private static String readKeyword(byte[] text) {
        return new String(text, US_ASCII).toUpperCase(Locale.ROOT);
    }

    private static List<byte[]> requireCount(String name, List<byte[]> arguments, int minCount, int maxCount) {
        if (arguments.size() < minCount || arguments.size() > maxCount) {
            throw new InvalidCommandException(
                    "ERR wrong number of arguments for '" + name.toLowerCase(Locale.ROOT) + "' command");
        }
        return arguments;
    }

    private static InvalidCommandException createAuthenticationError() {
        return new InvalidCommandException(
                "ERR Gangway has no passwords; with TLS, the client certificate decides the permissions");
    }
}
