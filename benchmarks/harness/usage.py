"""CPU, memory and disk use by role, read from /proc."""

import os
import time
from collections import Counter
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Optional

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
PAGE_BYTES = os.sysconf("SC_PAGE_SIZE")


@dataclass(frozen=True)
class ProcessUsage:
    role: str
    cpu_s: float
    rss_bytes: int
    written_bytes: int


@dataclass(frozen=True)
class Snapshot:
    time_s: float
    processes: dict[int, ProcessUsage]
    host_busy_s: float
    steal_s: float


def take_snapshot(roles_by_pid: dict[int, str]) -> Snapshot:
    processes = {pid: usage for pid, role in roles_by_pid.items() if (usage := read_process(pid, role))}
    user, nice, system, _, _, irq, softirq, steal = map(int, Path("/proc/stat").read_text().split()[1:9])
    busy_s = (user + nice + system + irq + softirq) / TICKS_PER_SECOND
    return Snapshot(time.time(), processes, busy_s, steal / TICKS_PER_SECOND)


def read_process(pid: int, role: str) -> Optional[ProcessUsage]:
    try:
        # proc(5) numbers the fields from 1, and field 3 follows the parenthesized command name.
        fields = dict(enumerate(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split(), start=3))
        io_counters = dict(line.split(": ") for line in Path(f"/proc/{pid}/io").read_text().splitlines())
    except (FileNotFoundError, ProcessLookupError):
        return None
    cpu_s = (int(fields[14]) + int(fields[15])) / TICKS_PER_SECOND
    return ProcessUsage(role, cpu_s, int(fields[24]) * PAGE_BYTES, int(io_counters["write_bytes"]))


def compute_usage(first: Snapshot, last: Snapshot, rate: int) -> dict[str, Any]:
    """Returns the use between two snapshots, for the processes that are in both."""
    seconds = last.time_s - first.time_s
    totals: dict[str, Counter] = {}
    for pid in sorted(first.processes.keys() & last.processes.keys()):
        before, after = first.processes[pid], last.processes[pid]
        totals.setdefault(after.role, Counter()).update(
            processes=1,
            cores=(after.cpu_s - before.cpu_s) / seconds,
            cpu_us_per_event=(after.cpu_s - before.cpu_s) * 1e6 / (rate * seconds),
            rss_bytes=after.rss_bytes,
            written_bytes_per_event=(after.written_bytes - before.written_bytes) / (rate * seconds),
        )
    return {
        "seconds": seconds,
        "roles": {role: dict(total) for role, total in totals.items()},
        "host_busy_cores": (last.host_busy_s - first.host_busy_s) / seconds,
        "steal_cores": (last.steal_s - first.steal_s) / seconds,
    }


def measure_directory_bytes(directory: Path) -> int:
    total_bytes = 0
    for path in directory.rglob("*"):
        try:
            total_bytes += path.stat().st_blocks * 512
        except FileNotFoundError:
            continue  # Retention deletes segments during the walk.
    return total_bytes
