"""A long run of the main job with lookups, a live recount and one random fault per round. It ends with a rolling upgrade."""

import argparse
import json
import os
import random
import re
import shutil
import signal
import sys
import time
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import replace
from itertools import product
from pathlib import Path
from statistics import median
from typing import Any, Iterator, Optional

from .benchmark import Benchmark, has_failed, run_in_temporary_directory
from .cluster import run_program
from .options import parse_options
from .summary import format_mismatches, format_result
from .tools import Tools
from .usage import measure_directory_bytes, read_stat

ROLES = ["worker", "log", "coordinator"]
ACTIONS = ["kill", "pause", "empty", "old"]
FAULT_DURATION_RANGE_S = (1, 8)
OLD_DIRECTORY_AGE_S = 20
RECOVERY_TIMEOUT_S = 300
CURRENT_WATERMARK_LAG_S = 3
HISTOGRAM_LINE_COUNT = 60
# In this last part of the rounds, a pause may hit a node that is never killed, and so the active coordinator.
UNRESTRICTED_PAUSE_SHARE = 0.2
# The load ends earlier, after the upgrade.
MAX_UPGRADE_S = 3600
METRIC_UNITS = {
    "live_heap_bytes": 1 << 20, "rss_bytes": 1 << 20, "heap_rss_bytes": 1 << 20, "descriptor_count": 1, "thread_count": 1, "disk_bytes": 1 << 20,
}


def run_jcmd(pid: int, command: str) -> str:
    return run_program("jcmd", pid, command)


def measure_heap_rss_bytes(pid: int) -> int:
    """The resident part of the Java heap's address range."""
    start, end = (int(address, 16) for address in re.findall(r"0x[0-9a-f]+", run_jcmd(pid, "GC.heap_info"))[:2])
    mappings = re.findall(r"^([0-9a-f]+)-.*?^Rss: +(\d+)", Path(f"/proc/{pid}/smaps").read_text(), re.MULTILINE | re.DOTALL)
    return 1024 * sum(int(rss_kib) for address, rss_kib in mappings if start <= int(address, 16) < end)


def measure_native_bytes(pid: int) -> dict[str, int]:
    """The committed size of each category of Native Memory Tracking. Direct buffers are in "Other"."""
    categories = re.findall(r"^- +(.+) \(reserved=\d+KB, committed=(\d+)KB", run_jcmd(pid, "VM.native_memory"), re.MULTILINE)
    return {name: 1024 * int(committed_kib) for name, committed_kib in categories}


def sample_node(node: dict[str, Any]) -> dict[str, Any]:
    """The class histogram pauses the node for a full collection."""
    process = Path(f"/proc/{node['pid']}")
    rss_bytes = read_stat(process)[2]
    heap_rss_bytes, native_bytes = measure_heap_rss_bytes(node["pid"]), measure_native_bytes(node["pid"])
    histogram = run_jcmd(node["pid"], "GC.class_histogram").splitlines()
    return {
        "pid": node["pid"],
        "active": node["leader"],
        "live_heap_bytes": int(histogram[-1].split()[2]),
        "rss_bytes": rss_bytes,
        "heap_rss_bytes": heap_rss_bytes,
        "native_bytes": native_bytes,
        "descriptor_count": len(os.listdir(process / "fd")),
        "thread_count": len(os.listdir(process / "task")),
        "disk_bytes": measure_directory_bytes(Path(node["data_dir"])),
        "classes": {row[3]: [int(row[1]), int(row[2])] for row in map(str.split, histogram[3:-1][:HISTOGRAM_LINE_COUNT])},
    }


class Soak(Benchmark):
    def __init__(self, options: argparse.Namespace, directory: Path, cleanup: ExitStack) -> None:
        super().__init__(options, directory, cleanup)
        self.directory = directory
        self.stop_file = directory / "stop-load"
        self.outages_file = self.report_directory / "outages.txt"
        self.generator = random.Random(options.seed)
        self.samples: list[dict[str, Any]] = []
        options.load_options += ["--stop-file", self.stop_file]
        options.verify_options += ["--outages-file", self.outages_file, "--progress", "30s"]

    def measure_usage(self, tools: Tools, status: dict[str, Any], load_start_s: float) -> Optional[dict[str, Any]]:
        """Runs the rounds instead. One node of each role is never killed, since a restart would hide a leak."""
        options = self.options
        by_activity = sorted(status["nodes"], key=lambda node: not node["leader"])
        self.survivor_ids = [next(node["id"] for node in by_activity if node["role"] == role) for role in ROLES]
        round_count = 60 * options.minutes // options.round_seconds
        faults: list[tuple[str, str]] = []
        for index in range(1, round_count + 1):
            time.sleep(max(0, load_start_s + index * options.round_seconds - time.time()))
            self.take_sample(load_start_s)
            if index < round_count:
                faults = faults or self.generator.sample(list(product(ACTIONS, ROLES)), len(ACTIONS) * len(ROLES))
                self.inject_fault(*faults.pop(), index > (1 - UNRESTRICTED_PAUSE_SHARE) * round_count)
        print(format_trends(self.samples, self.survivor_ids), flush=True)
        self.cluster = replace(self.cluster, launcher=(options.next_release or options.checkout) / "bin/gangway")
        with self.record_fault("rolling upgrade", "refusal"):
            self.cluster.run_command("cluster", "restart")
        print(self.cluster.run_command("cluster", "finalize-upgrade").strip(), file=sys.stderr)
        self.stop_file.touch()
        options.seconds = time.time() - load_start_s
        return None

    def take_sample(self, load_start_s: float) -> None:
        nodes = self.wait_until_recovered()
        backup_file = self.directory / "metadata.backup"
        self.cluster.run_command("cluster", "backup", backup_file)
        sample = {"minute": (time.time() - load_start_s) / 60, "metadata_bytes": backup_file.stat().st_size, "nodes": {}}
        backup_file.unlink()
        with self.record_fault("class histograms", "silence"):
            sample["nodes"] = {node["id"]: sample_node(node) for node in nodes}
        self.samples.append(sample)
        with (self.report_directory / "samples.jsonl").open("a") as file:
            file.write(json.dumps(sample) + "\n")

    def inject_fault(self, action: str, role: str, pauses_survivors: bool) -> None:
        nodes = [node for node in self.wait_until_recovered() if node["role"] == role]
        is_survivor = action == "pause" and pauses_survivors
        node = self.generator.choice([node for node in nodes if (node["id"] in self.survivor_ids) == is_survivor])
        duration_s = self.generator.uniform(*FAULT_DURATION_RANGE_S)
        data_directory, old_directory = Path(node["data_dir"]), self.directory / "old-data"
        if action == "pause":
            with self.record_fault(f"pause {node['id']}", "silence" if role == "log" else None):
                os.kill(node["pid"], signal.SIGSTOP)
                time.sleep(duration_s)
                os.kill(node["pid"], signal.SIGCONT)
            return
        if action == "old":
            with self.kill_node(node, "copy"):
                shutil.copytree(data_directory, old_directory)
            time.sleep(OLD_DIRECTORY_AGE_S)
            node = next(other for other in self.wait_until_recovered() if other["id"] == node["id"])
        with self.kill_node(node, action):
            time.sleep(duration_s)
            if action != "kill":
                shutil.rmtree(data_directory)
            if action == "old":
                old_directory.rename(data_directory)

    @contextmanager
    def kill_node(self, node: dict[str, Any], action: str) -> Iterator[None]:
        """The node is down within the block."""
        with self.record_fault(f"{action} {node['id']}", "refusal" if node["role"] == "log" else None):
            os.kill(node["pid"], signal.SIGKILL)
            time.sleep(FAULT_DURATION_RANGE_S[0])
            yield
            self.cluster.run_command("cluster", "start-node", node["id"])

    @contextmanager
    def record_fault(self, label: str, outage_kind: Optional[str]) -> Iterator[None]:
        """Tells the verifier of the fault in the block, and waits for the recovery from it."""
        start_ms = round(1000 * time.time())
        with self.faults_file.open("a") as file:
            file.write(f"{start_ms} {label}\n")
        yield
        if outage_kind:
            with self.outages_file.open("a") as file:
                file.write(f"{outage_kind} {start_ms} {round(1000 * time.time())}\n")
        self.wait_until_recovered()
        print(f"{time.strftime('%T')} {label}: recovered after {time.time() - start_ms / 1000:.0f} s", file=sys.stderr)

    def wait_until_recovered(self) -> list[dict[str, Any]]:
        """Returns the nodes, once all are up, all replicas are current and the job has caught up."""
        deadline_s, status = time.time() + RECOVERY_TIMEOUT_S, None
        while time.time() < deadline_s:
            # Without an active coordinator, a command fails or its result lacks fields.
            with suppress(RuntimeError, KeyError):
                status, request_s = self.cluster.fetch_status(), time.time()
                watermark_ms = self.cluster.fetch_job_status(self.job_name)["committed_watermark"] or 0
                is_healthy = not status["under_replicated_shard_count"] and all(node["alive"] and node["pid"] for node in status["nodes"])
                if is_healthy and watermark_ms / 1000 > request_s - CURRENT_WATERMARK_LAG_S:
                    return status["nodes"]
            time.sleep(1)
        raise RuntimeError(f"the cluster has not recovered in {RECOVERY_TIMEOUT_S} s: {status}")


def format_trends(samples: list[dict[str, Any]], survivor_ids: list[str]) -> str:
    """The median of each quarter of the run. State and retained records grow in the first."""
    def format_quarters(values: list[float]) -> str:
        quarters = [values[index * len(values) // 4 : (index + 1) * len(values) // 4] for index in range(4)]
        return " ".join(f"{median(quarter):.0f}" if quarter else "-" for quarter in quarters)

    lines = [f"{'quarters; bytes in MiB':<30}" + "".join(f"{metric:<22}" for metric in METRIC_UNITS)]
    for node_id in samples[0]["nodes"]:
        cells = [format_quarters([sample["nodes"][node_id][metric] / unit for sample in samples]) for metric, unit in METRIC_UNITS.items()]
        lines.append(f"{node_id + ' (never killed)' * (node_id in survivor_ids):<30}" + "".join(f"{cell:<22}" for cell in cells))
    return "\n".join([*lines, f"metadata bytes: {format_quarters([sample['metadata_bytes'] for sample in samples])}"])


def main() -> int:
    parser = argparse.ArgumentParser(
        prog="benchmarks/soak", description=__doc__, epilog="Other options are those of benchmarks/run, except --seconds and --fault.",
        formatter_class=argparse.ArgumentDefaultsHelpFormatter, allow_abbrev=False,
    )
    parser.add_argument("--minutes", type=int, default=90, help="duration before the upgrade")
    parser.add_argument("--round-seconds", type=int, default=150, help="each round samples every node, and then injects a fault")
    parser.add_argument("--seed", type=int, default=1, help="chooses the faults")
    parser.add_argument("--next-release", type=Path, help="checkout or release to upgrade to; by default the running one")
    own_options, remaining = parser.parse_known_args()
    sys.argv[1:] = [
        "--rate", "200000", "--workers", "4", "--partitions", "16", "--retention", "3m", "--topic-retention", "90s", "--lookups", "--recount-heap", "8g",
        # On a crowded host, the example's 50 ms would put most events into the send record. Each card takes 100 bytes in the recount.
        "--max-out-of-orderness", "500ms", "--load-options=--late-after 500ms --cards 10000000",
        "--cluster-options=--worker-heap 3g --log-heap 1g --jvm-option=-XX:NativeMemoryTracking=summary", *remaining,
    ]
    options = parse_options()
    vars(options).update(vars(own_options))
    if not 0 < options.round_seconds <= 60 * options.minutes:
        parser.error(f"--round-seconds={options.round_seconds} must be positive, and within --minutes={options.minutes}")
    options.seconds = 60 * options.minutes + MAX_UPGRADE_S
    summary = run_in_temporary_directory(options.data_parent, lambda directory, cleanup: Soak(options, directory, cleanup).run_benchmark())
    print("\n".join([*format_mismatches(summary), format_result(summary)]))
    return int(has_failed(summary))
