package dev.gangway.log.memory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.log.node.LogNodeConfig;
import dev.gangway.runtime.EventLoop;
import dev.gangway.simulatedruntime.Simulator;
import dev.gangway.testsupport.KnownIssue;
import java.util.List;
import org.junit.jupiter.api.Test;

class NodeBudgetsTest {
    private static final int ITEM_BYTES = 1 << 20;
    private static final int ACCOUNT_COUNT = 1_000;

    private long grantedBytes;

    /** The smallest node has as much direct memory as heap. Its Kafka clients and its cache need more than this counts. */
    @Test
    void allBudgetsTogetherFitTheDirectMemoryOfTheSmallestNode() throws Exception {
        EventLoop loop =
                new Simulator(1).addHost("log").start().createEnvironment().loop();
        NodeBudgets budgets = new NodeBudgets(loop, LogNodeConfig.DEFAULT_HEAP_BYTES);
        NodeBudgets.PeerBudgets peer = budgets.getPeerBudgets("peer");

        for (int index = 0; index < ACCOUNT_COUNT; index++) {
            for (ByteBudget budget : List.of(
                    budgets.getUnsyncedEntries(),
                    budgets.getRequests(),
                    budgets.getSegmentCopies(),
                    peer.backlog(),
                    peer.adoptions())) {
                budget.openAccount().reserveBytes(ITEM_BYTES, ITEM_BYTES, this::countReservation);
            }
            for (ResponseBudget budget : List.of(budgets.getInput(), budgets.getChangelogs(), budgets.getRepairs())) {
                budget.openAccount(() -> 0, () -> {}).reserveBytes(ITEM_BYTES, ITEM_BYTES, this::countReservation);
            }
            ReceivedEntries received = budgets.createReceivedEntries();
            if (received.admitEntries(ITEM_BYTES, () -> {})) {
                received.setUnsyncedBytes(ITEM_BYTES);
                grantedBytes += ITEM_BYTES;
            }
        }

        KnownIssue.expectFailure(
                "log-budget-sum",
                "granted bytes",
                () -> assertThat(grantedBytes)
                        .as("granted bytes")
                        .isLessThanOrEqualTo(LogNodeConfig.DEFAULT_HEAP_BYTES));
    }

    private void countReservation(ByteBudget.Reservation reservation) {
        grantedBytes += reservation.getBytes();
    }
}
