"""Follows each millisecond of effective time back from the last member whose rows became durable, to the input shard that it waited for."""

from bisect import bisect_left
from collections import Counter, defaultdict
from dataclasses import dataclass
from itertools import pairwise
from operator import attrgetter
from statistics import fmean, mode
from typing import Any, Optional

# The segments of a path, in order, with the step that ends each. benchmarks/README.md describes them.
STEPS_BY_SEGMENT = {
    "decode": "SOURCE", "shuffle1": "FIRST_SHUFFLE", "dedup": "DEDUPLICATE", "shuffle2": "SECOND_SHUFFLE",
    "windows": "WINDOWS", "append": "APPEND",
}
# Prime, so that the samples meet every phase of the barrier interval.
SAMPLE_INTERVAL_MS = 3
QUANTILES_BY_GROUP = {"middle fifth": (0.4, 0.6), "P90 to P99": (0.9, 0.99), "slowest 1%": (0.99, 1)}


@dataclass(frozen=True)
class Step:
    node: str
    attempt: int
    member_index: int
    watermark: int
    name: str
    end_ms: float


@dataclass(frozen=True)
class InputRead:
    node: str
    attempt: int
    member_index: int
    watermark: int
    shard_id: int
    requested_clock_ms: int
    read_clock_ms: int
    hold_cause: Optional[str]
    arrival_ms: float


@dataclass(frozen=True)
class Pause:
    node: str
    kind: str
    start_ms: float
    end_ms: float


@dataclass(frozen=True)
class Trace:
    steps: list[Step]
    reads: list[InputRead]
    pauses: list[Pause]


@dataclass(frozen=True)
class Segment:
    name: str
    start_ms: float
    end_ms: float
    detail: str = ""

    @property
    def duration_ms(self) -> float:
        return self.end_ms - self.start_ms


def find_index(events: list[Any], watermark: int) -> int:
    return bisect_left(events, watermark, key=attrgetter("watermark"))


class PathFinder:
    """Uses the attempt with the most steps."""

    def __init__(self, trace: Trace) -> None:
        attempt = mode(step.attempt for step in trace.steps)
        self.steps: dict[str, dict[int, list[Step]]] = defaultdict(lambda: defaultdict(list))
        for step in sorted(trace.steps, key=attrgetter("end_ms")):
            if step.attempt == attempt:
                self.steps[step.name][step.member_index].append(step)
        self.reads: dict[int, dict[int, list[InputRead]]] = defaultdict(lambda: defaultdict(list))
        for read in sorted(trace.reads, key=attrgetter("arrival_ms")):
            if read.attempt == attempt:
                self.reads[read.member_index][read.shard_id].append(read)
        self.barrier_interval_ms = mode(
            second.watermark - first.watermark for index in self.reads for first, second in pairwise(self.steps["SOURCE"][index])
        )
        self.first_watermark = max(steps[0].watermark for steps in self.steps["APPEND"].values())
        self.last_watermark = min(steps[-1].watermark for steps in self.steps["APPEND"].values())
        # The first reads of an attempt have its committed watermark, whatever their clock is.
        self.disorder_ms = min(
            read.read_clock_ms - read.watermark for read in trace.reads if read.attempt == attempt and read.watermark > self.first_watermark
        )

    def find_last_step(self, name: str, watermark: int, member_indexes: Any) -> Step:
        histories = (self.steps[name][index] for index in member_indexes)
        return max((steps[find_index(steps, watermark)] for steps in histories), key=attrgetter("end_ms"))

    def find_path(self, watermark: int) -> list[Segment]:
        """A shuffle waits for the previous step of all members, and any other step for that of its own."""
        steps: list[tuple[str, Step]] = []
        for segment, name in reversed(STEPS_BY_SEGMENT.items()):
            if name in self.steps:
                waits_for_all = not steps or steps[0][0].startswith("shuffle")
                member_indexes = (self.reads if name == "SOURCE" else self.steps[name]) if waits_for_all else [steps[0][1].member_index]
                steps.insert(0, (segment, self.find_last_step(name, watermark, member_indexes)))
        path = self.find_input_path(watermark, steps[0][1])
        for segment, step in steps:
            detail = f"{path[-1].detail}>{step.node}" if segment.startswith("shuffle") else step.node
            path.append(Segment(segment, path[-1].end_ms, step.end_ms, detail))
        return path

    def find_input_path(self, watermark: int, sent: Step) -> list[Segment]:
        barrier = min(sent.watermark, watermark - watermark % -self.barrier_interval_ms)
        candidates = [(reads, min(find_index(reads, barrier), len(reads) - 1)) for reads in self.reads[sent.member_index].values()]
        reads, index = max(candidates, key=lambda candidate: candidate[0][candidate[1]].arrival_ms)
        read, previous = reads[index], reads[max(index - 1, 0)]
        due_ms = watermark + self.disorder_ms
        tick_ms = max(due_ms, min(read.requested_clock_ms, read.read_clock_ms))
        # Up to the first request whose clock would have sufficed, the time only waited for its barrier.
        first_tick_ms = next(max(due_ms, min(tick_ms, other.requested_clock_ms)) for other in reads[self.find_first_due(reads, index, barrier):])
        return [
            Segment("disorder", watermark, due_ms),
            Segment("barrier", due_ms, first_tick_ms),
            Segment("hold", first_tick_ms, tick_ms, previous.hold_cause or ""),
            Segment("input", tick_ms, min(read.arrival_ms, sent.end_ms), f"shard {read.shard_id}>{read.node}"),
        ]

    def find_first_due(self, reads: list[InputRead], last_index: int, barrier: int) -> int:
        return min(last_index, bisect_left(reads, barrier + self.disorder_ms, key=attrgetter("read_clock_ms")))


def describe_cause(segment: Segment, pauses: list[Pause]) -> str:
    """Names the pause that overlaps the segment longest, if that is a third of it; otherwise the segment's nodes."""
    def measure_overlap_ms(pause: Pause) -> float:
        return min(segment.end_ms, pause.end_ms) - max(segment.start_ms, pause.start_ms)

    uses_log = segment.name in ("hold", "input", "append")
    relevant = [
        pause for pause in pauses
        if pause.node in segment.detail.split(">")
        or (uses_log and pause.node.startswith("log"))
        or (segment.name == "hold" and pause.node == "load")
    ]
    longest = max(relevant, key=measure_overlap_ms, default=None)
    if longest and 3 * measure_overlap_ms(longest) >= segment.duration_ms:
        return f"{segment.name}:{longest.node.rstrip('0123456789-')} {longest.kind}"
    return f"{segment.name}:{segment.detail}".rstrip(":")


def summarize_trace(trace: Trace, start_ms: float, end_ms: float) -> dict[str, Any]:
    """The mean segments of each group of paths, and the causes of what the slowest 1% take beyond the middle fifth."""
    finder = PathFinder(trace)
    watermarks = range(max(int(start_ms), finder.first_watermark), min(int(end_ms), finder.last_watermark), SAMPLE_INTERVAL_MS)
    paths = sorted(map(finder.find_path, watermarks), key=lambda path: path[-1].end_ms - path[0].start_ms)
    paths_by_group = {name: paths[int(low * len(paths)):int(high * len(paths))] for name, (low, high) in QUANTILES_BY_GROUP.items()}
    groups = {}
    for name, group in paths_by_group.items():
        means_ms = {segments[0].name: fmean(segment.duration_ms for segment in segments) for segments in zip(*group)}
        groups[name] = means_ms | {"total": sum(means_ms.values())}
    excess_ms: Counter[str] = Counter()
    for path in paths_by_group["slowest 1%"]:
        for segment in path:
            excess_ms[describe_cause(segment, trace.pauses)] += max(0, segment.duration_ms - groups["middle fifth"][segment.name])
    return {"groups": groups, "excess_shares": {cause: value / excess_ms.total() for cause, value in excess_ms.most_common() if value}}
