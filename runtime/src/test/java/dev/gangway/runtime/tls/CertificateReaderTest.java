package dev.gangway.runtime.tls;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.runtime.Permissions;
import dev.gangway.runtime.Role;
import javax.security.auth.x500.X500Principal;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CertificateReaderTest {
    @ParameterizedTest
    @ValueSource(
            strings = {"OU=produce,OU=consume,CN=app", "OU=produce+OU=consume,CN=app", "CN=app+OU=Consume+OU=produce"})
    void readsEveryUnitOfEveryRdn(String subject) {
        assertThat(readPermissions(subject).roles()).containsExactly(Role.PRODUCE, Role.CONSUME);
    }

    @ParameterizedTest
    @ValueSource(strings = {"CN=admin", "OU=admin:cards", "OU=node:*", "OU=consume:", "OU=consumers", "OU=group:*"})
    void otherUnitsGrantNothing(String subject) {
        assertThat(readPermissions(subject).roles()).isEmpty();
        assertThat(readPermissions(subject).canUseGroup("cards")).isFalse();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            OU=consume                       | true  | false | true
            OU=produce                       | false | true  | false
            OU=admin                         | true  | true  | true
            OU=monitor                       | false | false | false
            OU=consume:cards                 | true  | false | false
            OU=consume:card                  | false | false | false
            OU=consume:cards.*               | false | false | false
            OU=consume:Cards                 | false | false | false
            OU=consume:card*+OU=group:cards  | true  | false | true
            OU=consume:cards-*+OU=produce:*  | false | true  | false
            OU=consume:merchants,OU=consume  | true  | false | true
            """)
    void matchesTopicsAndGroups(String subject, boolean canConsume, boolean canProduce, boolean canUseGroup) {
        Permissions permissions = readPermissions(subject);

        assertThat(permissions.canConsume("cards")).isEqualTo(canConsume);
        assertThat(permissions.canConsume("cards.successor-12")).isEqualTo(canConsume);
        assertThat(permissions.canProduce("cards")).isEqualTo(canProduce);
        assertThat(permissions.canUseGroup("cards")).isEqualTo(canUseGroup);
    }

    @Test
    void nodeHasEveryPermission() {
        assertThat(readPermissions("OU=node")).isEqualTo(Permissions.ALL);
    }

    private static Permissions readPermissions(String subject) {
        return CertificateReader.readPermissions(new X500Principal(subject));
    }
}
