package dev.gangway.worker.lookup.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.simulatedruntime.Simulator;
import dev.gangway.worker.lookup.LookupRouter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class RedisCommandReaderTest {
    static Stream<Arguments> listCommands() {
        return Stream.of(
                Arguments.of("*2\r\n$4\r\nECHO\r\n$4\r\na\r\nb\r\n", "a\r\nb"),
                Arguments.of("*0\r\n*-1\r\n*2\r\n$4\r\nECHO\r\n$0\r\n\r\n", ""),
                Arguments.of("\r\n\n  echo\t a \n", "a"),
                Arguments.of("ECHO \"a b\"\r\n", "a b"),
                Arguments.of("ECHO \"\"\n", ""),
                Arguments.of("ECHO a\"b c\"\n", "ab c"),
                Arguments.of("ECHO \"\\x41\\xfF\\xg\\n\\\"\\\\\"\n", "A\377xg\n\"\\"),
                Arguments.of("ECHO 'a\\'\\n\"'\n", "a'\\n\""));
    }

    @ParameterizedTest
    @MethodSource("listCommands")
    void readsCommandsInPartsOfAnySize(String command, String expectedArgument) {
        String expectedReply = "$" + expectedArgument.length() + "\r\n" + expectedArgument + "\r\n";
        for (int partLength = 1; partLength <= 2 * command.length(); partLength++) {
            assertThat(exchangeText(command + command, partLength)).isEqualTo(expectedReply + expectedReply);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ECHO \"a\n",
                "ECHO 'a'b\n",
                "*x\r\n",
                "*\n",
                "*1\n",
                "*99999999999999999999\r\n",
                "*65537\r\n",
                "*1\r\n:1\r\n",
                "*1\r\n$-1\r\n",
                "*1\r\n$1048576\r\n",
                "*1\r\n$1\r\nabc\r\n"
            })
    void protocolErrorIsTheLastReply(String command) {
        assertThat(exchangeText("PING\n" + command + "PING\n", 3)).matches("\\+PONG\r\n-ERR Protocol error: .*\r\n");
    }

    @ParameterizedTest
    @ValueSource(strings = {"ECHO ", "*", "*1\r\n$"})
    void lineWithoutAnEndIsRefused(String prefix) {
        assertThat(exchangeText(prefix + "1".repeat(70_000), 8_192))
                .isEqualTo("-ERR Protocol error: a line may have 65536 bytes\r\n");
    }

    private static String exchangeText(String request, int partLength) {
        Simulator simulator = new Simulator(1);
        LookupRouter router = new LookupRouter(
                simulator.addHost("worker").start().createEnvironment(), subscriber -> {}, counts -> {});
        EmbeddedChannel channel = new EmbeddedChannel();
        new LookupServer(router, null).serveChannel(channel);
        for (int index = 0; index < request.length(); index += partLength) {
            String part = request.substring(index, Math.min(request.length(), index + partLength));
            channel.writeInbound(Unpooled.copiedBuffer(part, ISO_8859_1));
        }
        simulator.runFor(Duration.ofMillis(1));
        channel.runPendingTasks();
        StringBuilder replies = new StringBuilder();
        for (ByteBuf reply = channel.readOutbound(); reply != null; reply = channel.readOutbound()) {
            replies.append(reply.toString(ISO_8859_1));
            reply.release();
        }
        channel.finishAndReleaseAll();
        return replies.toString();
    }
}
