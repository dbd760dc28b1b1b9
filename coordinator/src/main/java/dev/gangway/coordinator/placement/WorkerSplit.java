package dev.gangway.coordinator.placement;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * Divides the workers between the two copies of a job, including the workers that have no task of either. Whole hosts
 * go to one copy if that gives both their slots. Otherwise the copies get equal capacity, and share as few hosts as
 * possible.
 */
final class WorkerSplit {
    static final int NO_COPY = -1;

    private final int[] capacities;
    private final int[] currentCopies;
    private final int[] assignedCopies;
    private final int[] totalCapacities = new int[2];
    private final List<List<Integer>> hosts;

    /**
     * Computes the split. The functions take a worker's index.
     *
     * @param capacity the slots that no other job uses
     * @param currentCopy the index of the copy that has tasks on the worker, or {@link #NO_COPY}
     * @param neededSlots by each copy
     */
    WorkerSplit(List<WorkerSlots> workers, IntUnaryOperator capacity, IntUnaryOperator currentCopy, int neededSlots) {
        capacities = IntStream.range(0, workers.size()).map(capacity).toArray();
        currentCopies = IntStream.range(0, workers.size()).map(currentCopy).toArray();
        assignedCopies = currentCopies.clone();
        Map<String, List<Integer>> workersByHost = new LinkedHashMap<>();
        for (int worker = 0; worker < workers.size(); worker++) {
            workersByHost
                    .computeIfAbsent(workers.get(worker).host(), host -> new ArrayList<>())
                    .add(worker);
            if (currentCopies[worker] != NO_COPY) {
                totalCapacities[currentCopies[worker]] += capacities[worker];
            }
        }
        hosts = List.copyOf(workersByHost.values());
        assignFreeWorkers();
        if (Math.min(totalCapacities[0], totalCapacities[1]) < neededSlots
                || hosts.stream().anyMatch(this::isShared)) {
            equalizeCapacities();
        }
    }

    int getCopyIndex(int worker) {
        return assignedCopies[worker];
    }

    /** A host follows the one copy that it has tasks of. The other hosts follow, the largest first. */
    private void assignFreeWorkers() {
        List<List<Integer>> ordered = new ArrayList<>(hosts);
        ordered.sort(Comparator.comparing((List<Integer> host) -> hasCopy(host, 0) == hasCopy(host, 1))
                .thenComparingInt(host ->
                        -host.stream().mapToInt(worker -> capacities[worker]).sum()));
        for (List<Integer> host : ordered) {
            int copy = hasCopy(host, 0) == hasCopy(host, 1) ? findSmallerCopy() : hasCopy(host, 0) ? 0 : 1;
            host.stream()
                    .filter(worker -> assignedCopies[worker] == NO_COPY)
                    .forEach(worker -> assignWorker(worker, copy));
        }
    }

    /** Takes workers without tasks first, and among those the ones on hosts that the smaller copy uses already. */
    private void equalizeCapacities() {
        int smaller = findSmallerCopy();
        List<Integer> candidates = new ArrayList<>();
        hosts.stream()
                .sorted(Comparator.comparing(host -> hasCopy(host, smaller)))
                .forEach(candidates::addAll);
        candidates.sort(Comparator.comparing(worker -> currentCopies[worker] == NO_COPY));
        for (int index = candidates.size() - 1; index >= 0; index--) {
            int worker = candidates.get(index);
            if (assignedCopies[worker] != smaller
                    && capacities[worker] > 0
                    && capacities[worker] < totalCapacities[1 - smaller] - totalCapacities[smaller]) {
                totalCapacities[1 - smaller] -= capacities[worker];
                assignWorker(worker, smaller);
            }
        }
    }

    private void assignWorker(int worker, int copy) {
        assignedCopies[worker] = copy;
        totalCapacities[copy] += capacities[worker];
    }

    private int findSmallerCopy() {
        return totalCapacities[1] < totalCapacities[0] ? 1 : 0;
    }

    private boolean isShared(List<Integer> host) {
        return hasCopy(host, 0) && hasCopy(host, 1);
    }

    private boolean hasCopy(List<Integer> host, int copy) {
        return host.stream().anyMatch(worker -> assignedCopies[worker] == copy);
    }
}
