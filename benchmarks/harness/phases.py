"""For each phase of a barrier, when half, 90% and all of its shards or members had finished it."""

from collections import defaultdict
from statistics import fmean

from .critical_path import QUANTILES_BY_GROUP, STEPS_BY_SEGMENT, PathFinder, find_index

FINISHED_SHARES = (0.5, 0.9, 1)


def list_finish_times(finder: PathFinder, watermark: int) -> dict[str, list[float]]:
    """By phase, the sorted times in ms after the watermark."""
    times_by_phase = {"input": [
        reads[min(find_index(reads, watermark), len(reads) - 1)].arrival_ms for shards in finder.reads.values() for reads in shards.values()
    ]}
    for phase, name in STEPS_BY_SEGMENT.items():
        if name in finder.steps:
            histories = [finder.steps[name][index] for index in (finder.reads if name == "SOURCE" else finder.steps[name])]
            times_by_phase[phase] = [steps[find_index(steps, watermark)].end_ms for steps in histories]
    return {phase: sorted(time_ms - watermark for time_ms in times) for phase, times in times_by_phase.items()}


def summarize_phases(finder: PathFinder, start_ms: float, end_ms: float) -> dict[str, dict[str, list[float]]]:
    """By group of barriers and phase, the mean time at which each of FINISHED_SHARES was reached. A barrier's last append decides its group."""
    first_watermark = max(int(start_ms), finder.first_watermark)
    interval_ms = finder.barrier_interval_ms
    watermarks = range(first_watermark - first_watermark % -interval_ms, min(int(end_ms), finder.last_watermark), interval_ms)
    barriers = sorted((list_finish_times(finder, watermark) for watermark in watermarks), key=lambda barrier: barrier["append"][-1])
    summary = {}
    for group, (low, high) in QUANTILES_BY_GROUP.items():
        samples_by_phase = defaultdict(list)
        for barrier in barriers[int(low * len(barriers)):int(high * len(barriers))]:
            for phase, times in barrier.items():
                samples_by_phase[phase].append([times[round(share * (len(times) - 1))] for share in FINISHED_SHARES])
        summary[group] = {phase: [fmean(column) for column in zip(*samples)] for phase, samples in samples_by_phase.items()}
    return summary
