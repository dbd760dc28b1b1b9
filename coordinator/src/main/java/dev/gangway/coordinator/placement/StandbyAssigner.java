package dev.gangway.coordinator.placement;

import static dev.gangway.coordinator.placement.KeyGroupAssigner.NO_OWNER;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Chooses the standby member of each key group of one task group. It is in another zone than the owner if the group has
 * one, else on another host, and else on another worker. The standbys of one worker, and of one host, scatter over as many members as
 * possible, so that a failure adds little load to each.
 */
final class StandbyAssigner {
    private final int[] workerIndexes;
    private final int[] hostIndexes;
    private final int[] zoneIndexes;

    /** By the owner's worker index, then by standby member; for all stages. */
    private final int[][] countsByWorker;

    /** By the owner's host index, then by standby member; for all stages. */
    private final int[][] countsByHost;

    /** {@code workers} has the worker of each member. */
    StandbyAssigner(List<WorkerSlots> workers) {
        workerIndexes = indexValues(workers.stream().map(WorkerSlots::id).toList());
        hostIndexes = indexValues(workers.stream().map(WorkerSlots::host).toList());
        zoneIndexes = indexValues(workers.stream().map(WorkerSlots::getZoneKey).toList());
        countsByWorker = new int[workers.size()][workers.size()];
        countsByHost = new int[workers.size()][workers.size()];
    }

    /**
     * Returns the standby of each key group of one stage, or {@link KeyGroupAssigner#NO_OWNER}.
     *
     * @param preferredMembers arrays of members that already have each key group's state, best first. Such a member stays up to its
     *     fair share
     */
    int[] assignStandbys(int[] taskCounts, int[] owners, List<int[]> preferredMembers) {
        int parallelism = Arrays.stream(taskCounts).sum();
        int[] domains = findFailureDomains(taskCounts);
        int[] freeCounts = new int[taskCounts.length];
        Arrays.setAll(freeCounts, member -> (taskCounts[member] * owners.length + parallelism - 1) / parallelism);
        int[] standbys = new int[owners.length];
        Arrays.fill(standbys, NO_OWNER);
        for (int[] members : preferredMembers) {
            for (int keyGroup = 0; keyGroup < owners.length; keyGroup++) {
                int member = members[keyGroup];
                if (standbys[keyGroup] == NO_OWNER
                        && member != NO_OWNER
                        && freeCounts[member] > 0
                        && domains[member] != domains[owners[keyGroup]]) {
                    standbys[keyGroup] = member;
                    countStandby(owners[keyGroup], member, freeCounts);
                }
            }
        }
        for (int keyGroup = 0; keyGroup < owners.length; keyGroup++) {
            if (standbys[keyGroup] != NO_OWNER) {
                continue;
            }
            int owner = owners[keyGroup];
            int best = NO_OWNER;
            for (int distance = 1; distance < taskCounts.length; distance++) {
                int member = (owner + distance) % taskCounts.length;
                if (taskCounts[member] > 0
                        && domains[member] != domains[owner]
                        && (best == NO_OWNER || compareMembers(owner, member, best, freeCounts) < 0)) {
                    best = member;
                }
            }
            if (best != NO_OWNER) {
                standbys[keyGroup] = best;
                countStandby(owner, best, freeCounts);
            }
        }
        return standbys;
    }

    private int[] findFailureDomains(int[] taskCounts) {
        for (int[] domains : List.of(zoneIndexes, hostIndexes)) {
            long domainCount = IntStream.range(0, taskCounts.length)
                    .filter(member -> taskCounts[member] > 0)
                    .map(member -> domains[member])
                    .distinct()
                    .count();
            if (domainCount > 1) {
                return domains;
            }
        }
        return workerIndexes;
    }

    private int compareMembers(int owner, int member, int other, int[] freeCounts) {
        int[] workerCounts = countsByWorker[workerIndexes[owner]];
        int[] hostCounts = countsByHost[hostIndexes[owner]];
        int order = Boolean.compare(freeCounts[member] <= 0, freeCounts[other] <= 0);
        if (order == 0) {
            order = Integer.compare(workerCounts[member], workerCounts[other]);
        }
        if (order == 0) {
            order = Integer.compare(freeCounts[other], freeCounts[member]);
        }
        return order != 0 ? order : Integer.compare(hostCounts[member], hostCounts[other]);
    }

    private void countStandby(int owner, int member, int[] freeCounts) {
        freeCounts[member]--;
        countsByWorker[workerIndexes[owner]][member]++;
        countsByHost[hostIndexes[owner]][member]++;
    }

    /** Numbers the distinct values from 0. */
    static int[] indexValues(List<String> values) {
        Map<String, Integer> indexes = new HashMap<>();
        return values.stream()
                .mapToInt(value -> indexes.merge(value, indexes.size(), (first, next) -> first))
                .toArray();
    }
}
