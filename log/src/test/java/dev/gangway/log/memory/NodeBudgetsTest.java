package dev.gangway.log.memory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.log.node.LogNodeConfig;
import dev.gangway.runtime.EventLoop;
import dev.gangway.runtime.Network;
import dev.gangway.simulatedruntime.Simulator;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class NodeBudgetsTest {
    private static final int ITEM_BYTES = 1 << 20;
    private static final int ACCOUNT_COUNT = 1_000;

    private long grantedBytes;

    /** The smallest node has as much direct memory as heap. */
    @Test
    void allBudgetsTogetherFitTheDirectMemoryOfTheSmallestNode() {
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

        // The last reservation of each of the nine budgets may exceed its limit.
        assertThat(grantedBytes)
                .isLessThanOrEqualTo(NodeBudgets.computeTotalBytes(LogNodeConfig.DEFAULT_HEAP_BYTES) + 9 * ITEM_BYTES);
        assertThat(grantedBytes
                        + LogNodeConfig.DEFAULT_CACHE_BYTES
                        + Network.MAX_PARTIAL_CLIENT_BYTES
                        + NodeBudgets.MAX_WAITING_KAFKA_BYTES)
                .isLessThanOrEqualTo(LogNodeConfig.DEFAULT_HEAP_BYTES);
    }

    @Test
    void budgetKeepsItsGuaranteedPartAndGetsTheBytesThatAnotherHasSent() {
        Simulator simulator = new Simulator(1);
        EventLoop loop = simulator.addHost("log").start().createEnvironment().loop();
        NodeBudgets budgets = new NodeBudgets(loop, LogNodeConfig.DEFAULT_HEAP_BYTES);
        long[] unsentBytes = {LogNodeConfig.DEFAULT_HEAP_BYTES};
        budgets.getChangelogs().openAccount(() -> unsentBytes[0], () -> {}).updateUnsentBytes();

        for (int index = 0; index < ACCOUNT_COUNT; index++) {
            budgets.getSegmentCopies().openAccount().reserveBytes(ITEM_BYTES, ITEM_BYTES, this::countReservation);
        }
        simulator.runFor(Duration.ofSeconds(1));
        assertThat(grantedBytes).isEqualTo(ITEM_BYTES);

        unsentBytes[0] = 0;
        simulator.runFor(Duration.ofSeconds(1));
        assertThat(grantedBytes).isEqualTo(LogNodeConfig.DEFAULT_HEAP_BYTES / 32);
    }

    private void countReservation(ByteBudget.Reservation reservation) {
        grantedBytes += reservation.getBytes();
    }
}
