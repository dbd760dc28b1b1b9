package dev.gangway.log.memory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.runtime.EventLoop;
import dev.gangway.simulatedruntime.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ByteBudgetTest {
    private static final int LIMIT_BYTES = 4 << 20;

    private final Simulator simulator = new Simulator(1);
    private final EventLoop loop =
            simulator.addHost("log").start().createEnvironment().loop();

    private int finishedCount;

    static LongStream listSeeds() {
        return LongStream.range(0, 20);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void randomReservationsStayBoundedAndAllFinish(long seed) {
        Random random = new Random(seed);
        ByteBudget budget = new ByteBudget(loop, LIMIT_BYTES, 1 + random.nextInt(8));
        int maxItemBytes = 1 << (16 + random.nextInt(8));
        List<ByteBudget.Account> accounts = Stream.generate(budget::openAccount)
                .limit(1 + random.nextInt(300))
                .toList();
        Runnable checkLimit = () -> assertThat(budget.getUsedBytes()).isLessThan(LIMIT_BYTES * 3L / 2 + maxItemBytes);
        for (int index = 0; index < 1_000; index++) {
            ByteBudget.Account account = accounts.get(random.nextInt(accounts.size()));
            int itemBytes = random.nextInt(maxItemBytes);
            loop.scheduleTask(
                    random.nextInt(10_000_000),
                    () -> account.reserveBytes(0, random.nextInt(maxItemBytes), reservation -> {
                        checkLimit.run();
                        Runnable useBytes = () -> {
                            assertThat(reservation.getBytes()).isEqualTo(itemBytes);
                            checkLimit.run();
                            loop.scheduleTask(random.nextInt(1_000_000), () -> {
                                finishedCount++;
                                reservation.release();
                            });
                        };
                        loop.scheduleTask(random.nextInt(1_000_000), () -> {
                            if (reservation.resize(itemBytes, useBytes)) {
                                useBytes.run();
                            }
                        });
                    }));
        }

        simulator.runFor(Duration.ofSeconds(3));

        assertThat(finishedCount).isEqualTo(1_000);
        assertThat(budget.getUsedBytes()).isZero();
        assertThat(budget.hasWaitingAccount()).isFalse();
    }

    @Test
    void waitingAccountsTakeTurnsAndAReleasedReservationLosesItsTurn() {
        ByteBudget budget = new ByteBudget(loop, LIMIT_BYTES, 1);
        ByteBudget.Account blocker = budget.openAccount();
        blocker.setHeldBytes(LIMIT_BYTES);
        List<String> grants = new ArrayList<>();
        for (String name : List.of("a", "b")) {
            ByteBudget.Account account = budget.openAccount();
            for (int index = 0; index < 3; index++) {
                String label = name + index;
                ByteBudget.Reservation reservation = account.reserveBytes(LIMIT_BYTES, LIMIT_BYTES, granted -> {
                    grants.add(label);
                    loop.scheduleTask(1_000, granted::release);
                });
                if (label.equals("b2")) {
                    reservation.release();
                }
            }
        }

        blocker.setHeldBytes(0);
        simulator.runFor(Duration.ofSeconds(1));

        assertThat(grants).containsExactly("a0", "b0", "a1", "b1", "a2");
    }
}
