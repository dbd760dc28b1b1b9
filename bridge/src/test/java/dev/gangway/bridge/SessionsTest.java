package dev.gangway.bridge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gangway.commandsupport.CommandException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.junit.jupiter.api.Test;

class SessionsTest {
    @Test
    void retriesAnUnresolvableHostAndEndsAtAnInvalidAddress() {
        // An invalid IPv6 literal fails like an unknown host name, without a DNS query.
        ArrayDeque<String> addresses = new ArrayDeque<>(List.of("[::1::2]:9092", "no-port"));

        assertThatThrownBy(() -> Sessions.runUntilFailure(
                        BridgeTask.WHOLE_TOPIC,
                        () -> Admin.create(Map.of("bootstrap.servers", addresses.remove()))
                                .close()))
                .isInstanceOf(CommandException.class)
                .hasMessageContaining("no-port");
        assertThat(addresses).isEmpty();
    }
}
