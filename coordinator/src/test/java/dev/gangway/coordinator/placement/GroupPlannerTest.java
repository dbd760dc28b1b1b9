package dev.gangway.coordinator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.coordinator.fixtures.JobSpecs;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.JobDefinition;
import dev.gangway.coordinator.metadata.TaskGroup;
import dev.gangway.coordinator.placement.GroupPlanner.Goal;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.cluster.RecordCounts;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.runtime.Address;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class GroupPlannerTest {
    private static List<WorkerSlots> createWorkers(int count, IntFunction<Integer> slotCounts, int loopCount) {
        List<WorkerSlots> workers = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            String id = "worker-" + index;
            List<Address> loops = IntStream.range(0, loopCount)
                    .mapToObj(loop -> new Address(id, loop))
                    .toList();
            workers.add(new WorkerSlots(id, 1, "host-" + index / 10, null, slotCounts.apply(index), loops));
        }
        return workers;
    }

    private static TaskGroup planGroup(
            List<WorkerSlots> workers, int parallelism, int keyGroupCount, TaskGroup previous, Goal goal) {
        JobSpec base = JobSpecs.createSpec("job", parallelism);
        JobSpec spec = new JobSpec(
                "job", parallelism, 1, keyGroupCount, base.source(), base.deduplicate(), base.windows(), "e");
        List<JobDefinition.Stage> stages = IntStream.range(0, 3)
                .mapToObj(stageId -> new JobDefinition.Stage(stageId, 0, 0, 0, 0, false))
                .toList();
        JobDefinition definition = new JobDefinition(
                spec,
                1,
                7,
                2,
                stages,
                2,
                List.of(),
                List.of(),
                0,
                0,
                List.of(),
                false,
                JobDefinition.ReadBack.CHECKED,
                false,
                false);
        Job job = new Job(
                1,
                1,
                0,
                definition,
                new Job.Attempt(1, RecordCounts.ZERO, JobState.RUNNING, "", previous, 1),
                null,
                null,
                null,
                new Job.Lineage(1, null, null));
        return GroupPlanner.planGroups(workers, List.of(job), Map.of(1L, parallelism), goal)
                .get(1L);
    }

    /** The new owner of each key group that has moved. */
    private static List<TaskGroup.Member> listReceivers(TaskGroup before, TaskGroup after) {
        List<TaskGroup.Member> receivers = new ArrayList<>();
        for (int stageId = 0; stageId < 3; stageId++) {
            List<Integer> owners = before.findStage(stageId).owners();
            for (int keyGroup = 0; keyGroup < owners.size(); keyGroup++) {
                TaskGroup.Member owner =
                        after.members().get(after.findStage(stageId).owners().get(keyGroup));
                if (!owner.equals(before.members().get(owners.get(keyGroup)))) {
                    receivers.add(owner);
                }
            }
        }
        return receivers;
    }

    private static void assertValid(TaskGroup group, List<WorkerSlots> workers, int parallelism) {
        Map<String, Integer> taskCounts = group.countTasksByWorker();
        assertThat(workers).allMatch(worker -> taskCounts.getOrDefault(worker.id(), 0) <= worker.slotCount());
        assertThat(workers).extracting(WorkerSlots::id).containsAll(taskCounts.keySet());
        for (TaskGroup.Stage stage : group.stages()) {
            assertThat(stage.taskCounts().stream().mapToInt(Integer::intValue).sum())
                    .isEqualTo(parallelism);
            assertThat(stage.owners()).allMatch(owner -> stage.taskCounts().get(owner) > 0);
            for (int keyGroup = 0; keyGroup < stage.standbys().size(); keyGroup++) {
                int standby = stage.standbys().get(keyGroup);
                if (standby != KeyGroupAssigner.NO_OWNER) {
                    assertThat(group.members().get(standby).workerId())
                            .isNotEqualTo(group.members()
                                    .get(stage.owners().get(keyGroup))
                                    .workerId());
                }
            }
        }
    }

    @Test
    void firstPlacementHasEqualContiguousRangesInAllStages() {
        TaskGroup group = planGroup(createWorkers(150, index -> 8, 1), 150, 600, null, Goal.BALANCE);
        assertThat(group.countTasksByWorker().values()).hasSize(150).containsOnly(4);
        List<Integer> expected =
                IntStream.range(0, 600).map(keyGroup -> keyGroup / 4).boxed().toList();
        assertThat(group.stages().subList(1, 4))
                .allMatch(stage -> stage.owners().equals(expected));
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 40})
    void standbysAreInAnotherZoneThanTheirOwners(int parallelism) {
        // Each zone has two consecutive hosts.
        Map<String, String> zonesById = new HashMap<>();
        List<WorkerSlots> workers = new ArrayList<>();
        for (WorkerSlots worker : createWorkers(40, index -> 8, 1)) {
            String zone = "zone-" + workers.size() / 20;
            zonesById.put(worker.id(), zone);
            workers.add(new WorkerSlots(worker.id(), 1, worker.host(), zone, 8, worker.loopAddresses()));
        }
        TaskGroup group = planGroup(workers, parallelism, 160, null, Goal.BALANCE);
        List<String> zones = group.members().stream()
                .map(member -> zonesById.get(member.workerId()))
                .toList();
        for (TaskGroup.Stage stage : group.stages().subList(1, 4)) {
            for (int keyGroup = 0; keyGroup < 160; keyGroup++) {
                assertThat(zones.get(stage.standbys().get(keyGroup)))
                        .isNotEqualTo(zones.get(stage.owners().get(keyGroup)));
            }
        }
    }

    @Test
    void tasksSpreadOverHostsAndDataLoops() {
        TaskGroup group = planGroup(createWorkers(20, index -> 16, 4), 2, 32, null, Goal.BALANCE);
        assertThat(group.countTasksByWorker()).containsOnlyKeys("worker-0", "worker-10");
        assertThat(group.members()).hasSize(8);
        TaskGroup full = planGroup(createWorkers(2, index -> 16, 4), 8, 32, null, Goal.BALANCE);
        assertThat(full.stages()).allMatch(stage -> stage.taskCounts().equals(Collections.nCopies(8, 1)));
    }

    @ParameterizedTest
    @ValueSource(ints = {149, 150})
    void lostKeyGroupsScatterAndNoOthersMove(int parallelism) {
        List<WorkerSlots> workers = createWorkers(151, index -> 4, 1);
        TaskGroup before = planGroup(workers.subList(0, 150), 150, 600, null, Goal.BALANCE);
        workers.remove(17);
        TaskGroup after = planGroup(workers.subList(0, parallelism), parallelism, 600, before, Goal.FAST_RESTORE);
        List<TaskGroup.Member> receivers = listReceivers(before, after);
        assertThat(receivers).hasSize(12);
        assertThat(new HashSet<>(receivers)).hasSizeGreaterThanOrEqualTo(10);
    }

    /** No survivor has room for a whole pipeline, so the lost one is divided among several. */
    @ParameterizedTest
    @CsvSource({"4, 6", "150, 5", "150, 7"})
    void returningWorkerTakesOverTheTasksOfADividedPipeline(int workerCount, int slotCount) {
        List<WorkerSlots> workers = createWorkers(workerCount, index -> slotCount, 1);
        TaskGroup first = planGroup(workers, workerCount, 600, null, Goal.BALANCE);
        TaskGroup reduced = planGroup(workers.subList(1, workerCount), workerCount, 600, first, Goal.FAST_RESTORE);

        TaskGroup balanced = planGroup(workers, workerCount, 600, reduced, Goal.BALANCE);

        assertThat(balanced.countTasksByWorker().values()).hasSize(workerCount).containsOnly(4);
        assertThat(balanced.stages()).allMatch(stage -> stage.taskCounts().equals(Collections.nCopies(workerCount, 1)));
    }

    @Test
    void standbysOnOtherHostsTakeOverALostHostAndSurvivorsKeepTheirCopies() {
        List<WorkerSlots> workers = createWorkers(160, index -> 4, 1);
        TaskGroup before = planGroup(workers.subList(0, 150), 150, 600, null, Goal.BALANCE);
        TaskGroup after = planGroup(workers.subList(10, 160), 150, 600, before, Goal.FAST_RESTORE);

        assertThat(after.members())
                .extracting(TaskGroup.Member::workerId)
                .containsExactlyElementsOf(workers.subList(10, 160).stream()
                        .sorted(WorkerSlots.HOST_ORDER)
                        .map(WorkerSlots::id)
                        .toList());
        for (int stageId = 0; stageId < 3; stageId++) {
            List<Integer> oldOwners =
                    listWorkerNumbers(before, before.findStage(stageId).owners());
            List<Integer> oldStandbys =
                    listWorkerNumbers(before, before.findStage(stageId).standbys());
            List<Integer> newOwners =
                    listWorkerNumbers(after, after.findStage(stageId).owners());
            List<Integer> newStandbys =
                    listWorkerNumbers(after, after.findStage(stageId).standbys());
            assertThat(newOwners.subList(0, 40)).isEqualTo(oldStandbys.subList(0, 40));
            for (int keyGroup = 0; keyGroup < 600; keyGroup++) {
                int standby = oldStandbys.get(keyGroup);
                assertThat(standby / 10).isNotEqualTo(oldOwners.get(keyGroup) / 10);
                assertThat(newStandbys.get(keyGroup) / 10).isNotEqualTo(newOwners.get(keyGroup) / 10);
                assertThat(Collections.frequency(oldStandbys, standby)).isLessThanOrEqualTo(5);
                assertThat(Collections.frequency(newOwners, standby)).isLessThanOrEqualTo(6);
            }
            assertThat(IntStream.range(40, 600)
                            .filter(keyGroup -> oldStandbys.get(keyGroup) >= 10
                                    && !oldStandbys.get(keyGroup).equals(newStandbys.get(keyGroup))))
                    .hasSizeLessThan(10);
        }
    }

    /** Unlike a member index, the number in a worker's id is the same in every group. */
    private static List<Integer> listWorkerNumbers(TaskGroup group, List<Integer> memberIndexes) {
        return memberIndexes.stream()
                .map(index ->
                        Integer.valueOf(group.members().get(index).workerId().substring("worker-".length())))
                .toList();
    }

    @Test
    void returningWorkerTakesOnlyItsShare() {
        List<WorkerSlots> workers = createWorkers(8, index -> 8, 1);
        TaskGroup before = planGroup(workers.subList(0, 7), 8, 128, null, Goal.BALANCE);
        assertThat(listReceivers(before, planGroup(workers, 8, 128, before, Goal.BALANCE)))
                .hasSize(3 * 16)
                .allMatch(member -> member.workerId().equals("worker-7"));
    }

    /** A balanced placement that changed when it was planned again would cause restarts without a fault. */
    @Property(tries = 300, seed = "1")
    void anySlotsGiveCompleteGroupsAndBalancingIsIdempotent(@ForAll long seed) {
        Random random = new Random(seed);
        List<WorkerSlots> all =
                createWorkers(1 + random.nextInt(25), index -> 1 + random.nextInt(13), 1 + random.nextInt(4));
        int keyGroupCount = 20 + random.nextInt(100);
        TaskGroup group = null;
        for (int step = 0; step < 6; step++) {
            List<WorkerSlots> workers =
                    all.stream().filter(worker -> random.nextInt(5) > 0).toList();
            int parallelism = Math.min(WorkerSlots.countSlots(workers) / 4, 1 + random.nextInt(20));
            if (parallelism == 0) {
                continue;
            }
            Goal goal = random.nextBoolean() ? Goal.BALANCE : Goal.FAST_RESTORE;
            group = planGroup(workers, parallelism, keyGroupCount, group, goal);
            assertValid(group, workers, parallelism);
            if (goal == Goal.BALANCE) {
                assertThat(planGroup(workers, parallelism, keyGroupCount, group, goal)
                                .hasSamePlacement(group))
                        .isTrue();
                TaskGroup.Stage stage = group.findStage(1);
                for (int member = 0; member < group.members().size(); member++) {
                    double share = (double) stage.taskCounts().get(member) * keyGroupCount / parallelism;
                    assertThat(Math.abs(Collections.frequency(stage.owners(), member) - share))
                            .isLessThan(1);
                }
            }
        }
    }
}
