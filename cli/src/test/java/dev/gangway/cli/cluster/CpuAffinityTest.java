package dev.gangway.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CpuAffinityTest {
    @Test
    void spreadsWorkersEvenlyOverTheAllowedCpus() {
        CpuAffinity affinity = CpuAffinity.parseCpuList("\t2-4,8,10\n");

        assertThat(IntStream.range(0, 6).mapToObj(affinity::chooseCpuList))
                .containsExactly("2,3", "4,8", "10,2", "3,4", "8,10", "2,3");
    }

    @Test
    void readsTheCpusOfThisProcess() throws IOException {
        assertThat(CpuAffinity.readOwnAffinity().cpus()).isNotEmpty().doesNotHaveDuplicates();
    }
}
