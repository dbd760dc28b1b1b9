package dev.gangway.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConnectionBudgetTest {
    private final ConnectionBudget budget = new ConnectionBudget(100);
    private final List<String> closedNames = new ArrayList<>();

    @Test
    void closesTheLargestHolderAndNotTheOneThatExceedsTheLimit() {
        ConnectionBudget.Account large = openAccount("large");
        large.setBufferedBytes(90);
        openAccount("small").setBufferedBytes(20);
        assertThat(closedNames).containsExactly("large");

        large.setBufferedBytes(0);
        openAccount("later").setBufferedBytes(80);
        assertThat(closedNames).containsExactly("large");
    }

    @Test
    void closesTheOldestOfEqualHolders() {
        List.of("first", "second", "third").forEach(name -> openAccount(name).setBufferedBytes(50));
        assertThat(closedNames).containsExactly("first");
    }

    private ConnectionBudget.Account openAccount(String name) {
        return budget.openAccount(() -> closedNames.add(name));
    }
}
