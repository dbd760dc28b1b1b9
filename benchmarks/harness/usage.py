"""CPU, memory and disk use by role, read from /proc."""

import os
import re
import time
from collections import Counter
from contextlib import suppress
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
    thread_cpu_s: dict[tuple[str, str], float]
    """CPU time by (thread id, thread name)."""
    thread_wait_s: dict[tuple[str, str], float]
    """Likewise, the time in a CPU's run queue."""


@dataclass(frozen=True)
class Snapshot:
    time_s: float
    processes: dict[int, ProcessUsage]
    host_busy_s: float
    steal_s: float
    disk_written_bytes: int
    io_wait_s: float


def take_snapshot(roles_by_pid: dict[int, str]) -> Snapshot:
    processes = {pid: usage for pid, role in roles_by_pid.items() if (usage := read_process(pid, role))}
    user, nice, system, _, io_wait, irq, softirq, steal = map(int, Path("/proc/stat").read_text().split()[1:9])
    busy_s = (user + nice + system + irq + softirq) / TICKS_PER_SECOND
    written_kib = int(re.search(r"^pgpgout (\d+)", Path("/proc/vmstat").read_text(), re.MULTILINE)[1])
    return Snapshot(time.time(), processes, busy_s, steal / TICKS_PER_SECOND, written_kib * 1024, io_wait / TICKS_PER_SECOND)


def read_stat(directory: Path) -> tuple[str, float, int]:
    """Returns the name, CPU seconds and RSS bytes of the process or thread in directory."""
    name, _, rest = (directory / "stat").read_text().partition("(")[2].rpartition(")")
    # proc(5) numbers the fields from 1, and field 3 follows the parenthesized command name.
    fields = dict(enumerate(rest.split(), start=3))
    return name, (int(fields[14]) + int(fields[15])) / TICKS_PER_SECOND, int(fields[24]) * PAGE_BYTES


def read_process(pid: int, role: str) -> Optional[ProcessUsage]:
    directory = Path(f"/proc/{pid}")
    try:
        _, cpu_s, rss_bytes = read_stat(directory)
        io_counters = dict(line.split(": ") for line in (directory / "io").read_text().splitlines())
        thread_directories = list((directory / "task").iterdir())
    except (FileNotFoundError, ProcessLookupError):
        return None
    thread_cpu_s, thread_wait_s = {}, {}
    for thread_directory in thread_directories:
        with suppress(FileNotFoundError, ProcessLookupError):
            name, thread_s, _ = read_stat(thread_directory)
            thread_wait_s[thread_directory.name, name] = int((thread_directory / "schedstat").read_text().split()[1]) / 1e9
            thread_cpu_s[thread_directory.name, name] = thread_s
    return ProcessUsage(role, cpu_s, rss_bytes, int(io_counters["write_bytes"]), thread_cpu_s, thread_wait_s)


def compute_usage(first: Snapshot, last: Snapshot, rate: int) -> dict[str, Any]:
    """Returns the use between two snapshots, for the processes that are in both."""
    seconds = last.time_s - first.time_s
    totals: dict[str, Counter] = {}
    thread_cores: dict[str, list[float]] = {}
    wait_shares: dict[str, list[float]] = {}
    for pid in sorted(first.processes.keys() & last.processes.keys()):
        before, after = first.processes[pid], last.processes[pid]
        totals.setdefault(after.role, Counter()).update(
            processes=1,
            cores=(after.cpu_s - before.cpu_s) / seconds,
            cpu_us_per_event=(after.cpu_s - before.cpu_s) * 1e6 / (rate * seconds),
            rss_bytes=after.rss_bytes,
            written_bytes_per_event=(after.written_bytes - before.written_bytes) / (rate * seconds),
        )
        for thread, cpu_s in after.thread_cpu_s.items():
            pool_name = f"{after.role}/{re.sub(r'[-#_ ]+[0-9].*', '', thread[1])}"
            thread_cores.setdefault(pool_name, []).append((cpu_s - before.thread_cpu_s.get(thread, 0)) / seconds)
            wait_shares.setdefault(pool_name, []).append((after.thread_wait_s[thread] - before.thread_wait_s.get(thread, 0)) / seconds)
    return {
        "seconds": seconds,
        "roles": {role: dict(total) for role, total in totals.items()},
        "thread_pools": [
            {
                "name": name, "thread_count": len(cores), "cores": sum(cores), "busiest_thread_cores": max(cores),
                "run_queue_cores": sum(wait_shares[name]), "max_run_queue_share": max(wait_shares[name]),
            }
            for name, cores in sorted(thread_cores.items(), key=lambda item: -sum(item[1]))
        ],
        "disk_written_bytes_per_second": (last.disk_written_bytes - first.disk_written_bytes) / seconds,
        "host_busy_cores": (last.host_busy_s - first.host_busy_s) / seconds,
        "io_wait_cores": (last.io_wait_s - first.io_wait_s) / seconds,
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
