package dev.gangway.benchmarks;

import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.TearDown;

/** The source, deduplication and both window stages with full state, each timed separately. The default is one member of 8. */
public class PipelineBenchmark extends CpuBenchmark {
    @Param("250")
    public int eventsPerMs;

    @Param("32")
    public int keyGroupCount;

    /** See {@link Workload#parseWorkload}. */
    @Param("STANDARD")
    public String options;

    private Workload workload;
    private BenchmarkMember member;

    @Setup
    public void fillState() {
        workload = Workload.parseWorkload(eventsPerMs, keyGroupCount, options);
        member = new BenchmarkMember(workload);
        member.fillState();
    }

    @TearDown
    public void printSizes() {
        System.out.println(member.describeSizes());
    }

    @Benchmark
    public void runBarrier() {
        member.runBarrier();
    }

    @Benchmark
    public void restoreKeyGroups() {
        ChangelogReplay.restoreKeyGroups(workload, member);
    }

    @Benchmark
    public void promoteStandbys() {
        ChangelogReplay.promoteStandbys(workload, member);
    }
}
