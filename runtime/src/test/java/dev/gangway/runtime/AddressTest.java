package dev.gangway.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AddressTest {
    @Test
    void hasBracketsOnlyInTheTextOfAnIpv6Literal() {
        Address address = Address.parseAddress("[::1]:9092");
        assertThat(address.host()).isEqualTo("::1");
        assertThat(address).hasToString("[::1]:9092").isEqualTo(Address.parseAddress("::1:9092"));
    }
}
