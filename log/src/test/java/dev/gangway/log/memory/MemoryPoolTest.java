package dev.gangway.log.memory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.runtime.EventLoop;
import dev.gangway.simulatedruntime.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MemoryPoolTest {
    private static final long CAPACITY_BYTES = 1 << 20;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 10, 100, 3_000})
    void accountsThatGrowUntilTheyAreFullStayWithinThePoolAndLeaveRoomForANewOne(int accountCount) {
        Random random = new Random(accountCount);
        MemoryPool pool = new MemoryPool(CAPACITY_BYTES);
        List<MemoryPool.Account> accounts =
                Stream.generate(pool::createAccount).limit(accountCount).toList();
        while (!accounts.stream().allMatch(MemoryPool.Account::isFull)) {
            for (MemoryPool.Account account : accounts) {
                if (!account.isFull()) {
                    account.setBytes(account.getBytes() + random.nextInt(20));
                }
            }
        }

        assertThat(accounts.stream().mapToLong(MemoryPool.Account::getBytes).sum())
                .isBetween(CAPACITY_BYTES * 3 / 4, CAPACITY_BYTES);
        assertThat(accounts).allMatch(MemoryPool.Account::isScarce);
        MemoryPool.Account newAccount = pool.createAccount();
        newAccount.setBytes(40);
        assertThat(newAccount.isFull()).isFalse();
    }

    @Test
    void smallAccountGrowsWhileLoadedDataExceedsThePool() {
        MemoryPool pool = new MemoryPool(CAPACITY_BYTES);
        MemoryPool.Account large = pool.createAccount();
        MemoryPool.Account small = pool.createAccount();
        large.setBytes(2 * CAPACITY_BYTES);
        small.setBytes(CAPACITY_BYTES / 100);

        assertThat(large.isFull()).isTrue();
        assertThat(small.isScarce()).isFalse();
    }

    @Test
    void repairsBeyondTheirPoolFinishOneAtATime() {
        Simulator simulator = new Simulator(1);
        EventLoop loop = simulator.addHost("log").start().createEnvironment().loop();
        ReplicaMemory replica = new IndexBudget(loop, CAPACITY_BYTES).createReplicaMemory();
        List<RebuildMemory> repairs =
                Stream.generate(replica.rebuildFactory()).limit(3).toList();
        List<RebuildMemory> continued = new ArrayList<>();
        repairs.forEach(repair -> repair.awaitGrowth(CAPACITY_BYTES, () -> continued.add(repair)));
        assertThat(continued).containsExactly(repairs.get(0));

        repairs.get(1).close();
        repairs.get(0).close();
        simulator.runFor(Duration.ofMillis(1));

        assertThat(continued).containsExactly(repairs.get(0), repairs.get(2));
    }
}
