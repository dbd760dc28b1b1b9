"""A job with 30 days of history: its bootstrap, its live latency, and its restart."""

import argparse
import os
import shlex
import shutil
import signal
import sys
import threading
import time
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any, Callable

from .benchmark import LATENCY_JAVA_OPTIONS, run_in_temporary_directory
from .cluster import Cluster, request_job_status
from .job_file import replace_field
from .options import REPOSITORY
from .tools import Tools
from .usage import compute_usage, measure_directory_bytes, take_snapshot

JOB_NAME = "card-month"
TOPIC = "authorizations"
DAY_S = 86_400
HISTORY_DAYS = 30
# The live load repeats the ids of this day of the history, with new event times.
REPEATED_DAY = 25
WARM_UP_S = 10


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="benchmarks/long-state", description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--history-rate", type=int, default=39, help="events per second of the history; 39 gives 101M events")
    parser.add_argument("--cards", type=int, default=5_000_000)
    parser.add_argument("--rate", type=int, default=100_000, help="events per second of the live load")
    parser.add_argument("--repeat-rate", type=int, default=100, help="live events per second whose id is 5 days old")
    parser.add_argument("--seconds", type=int, default=40, help="duration of the live load before the workers are killed")
    parser.add_argument("--workers", type=int, default=3, help="worker processes, each with one data loop")
    parser.add_argument("--worker-heap", default="1g")
    parser.add_argument("--log-nodes", type=int, default=3)
    parser.add_argument("--recount-memory", default="8GB", help="of DuckDB (pip install duckdb); 0 skips the recount")
    parser.add_argument("--base-port", type=int, default=19000, help="first of 1,000 ports")
    parser.add_argument("--checkout", type=Path, default=REPOSITORY, help="checkout or release of the engine")
    parser.add_argument("--data-parent", type=Path, help="directory in which the cluster's directory is created")
    parser.add_argument("--cluster-options", type=shlex.split, default=[], metavar="'OPTIONS'", help="passed to 'gangway cluster start'")
    return parser.parse_args()


class LongStateBenchmark:
    def __init__(self, options: argparse.Namespace, directory: Path, cleanup: ExitStack) -> None:
        self.options = options
        self.directory = directory
        self.cluster = Cluster(options.checkout / "bin/gangway", directory / "cluster", None)
        self.tools = Tools(REPOSITORY / "bin/gangway", directory, self.cluster.create_client_arguments(), None)
        self.job_file = directory / "job.yaml"
        self.api_addresses: list[str] = []
        self.result: dict[str, Any] = {}
        self.has_ended = threading.Event()
        cleanup.callback(self.cluster.stop_cluster)
        cleanup.callback(self.tools.stop_tools)
        cleanup.callback(self.has_ended.set)

    def run_benchmark(self) -> dict[str, Any]:
        options = self.options
        self.cluster.run_command(
            "cluster", "start", "--workers", options.workers, "--data-loops", 1, "--worker-heap", options.worker_heap,
            "--log-nodes", options.log_nodes, "--coordinators", 1, "--base-port", options.base_port, *options.cluster_options,
        )
        self.cluster.run_command("topic", "create", TOPIC, "--partitions", 2 * options.workers)
        end_ms = round(time.time()) * 1000
        self.append_history(end_ms)
        self.write_job("backfill", end_ms - 60_000)
        self.measure_bootstrap("backfill", "submit", lambda status: status["state"] == "FINISHED")
        self.write_job("live", end_ms - 60_000)
        self.measure_bootstrap("rebuild", "update", lambda status: status["committed_watermark"] > (time.time() - 15) * 1000)
        threading.Thread(target=self.drop_page_cache, daemon=True).start()
        self.measure_live_load()
        self.has_ended.set()
        self.recount_rows(end_ms - 60_000)
        return self.result

    def record_results(self, **values: Any) -> None:
        self.result.update(values)
        print(time.strftime("%T"), *(f"{name}={value}" for name, value in values.items()), file=sys.stderr)

    def append_history(self, end_ms: int) -> None:
        """A load whose schedule is in the past sends as fast as it can."""
        for first_day, end_day in [(0, REPEATED_DAY), (REPEATED_DAY, HISTORY_DAYS)]:
            name = f"history-{first_day}"
            self.tools.start_tool(name, [
                "load", "--rate", self.options.history_rate, "--cards", self.options.cards, "--seed", first_day, "--warm-up", "0s",
                "--start-time", end_ms - (HISTORY_DAYS - first_day) * DAY_S * 1000, "--duration", f"{end_day - first_day}d",
                "--late-after", f"{2 * HISTORY_DAYS}d", "--request-timeout", "30s", "--producers", 1, "-X", "linger.ms=50",
            ], "-Xmx1g", niceness=0)
            self.tools.await_report(name)

    def write_job(self, mode: str, start_ms: int) -> None:
        shutil.copy(REPOSITORY / "examples/authorization.avsc", self.directory)
        text = (REPOSITORY / f"examples/{JOB_NAME}.yaml").read_text(encoding="utf-8")
        text = replace_field(text, "parallelism", self.options.workers)
        text = replace_field(text, "topic", f"{TOPIC}\n  mode: {mode}\n  start_from: {start_ms}")
        self.job_file.write_text(text, encoding="utf-8")

    def wait_for_job(self, condition: Callable[[dict[str, Any]], bool]) -> dict[str, Any]:
        def read_final_status() -> Any:
            status = request_job_status(self.api_addresses, JOB_NAME)
            if status["state"] == "FAILED":
                raise RuntimeError(f"job={JOB_NAME} has failed: {status['reason']}")
            return condition(status) and status

        return self.tools.wait_until(read_final_status)

    def list_roles(self) -> dict[int, str]:
        status = self.cluster.fetch_status()
        self.api_addresses = status["connect"].split(",")
        return {node["pid"]: node["role"] for node in status["nodes"] if node["pid"]}

    def measure_bootstrap(self, label: str, command: str, has_ended: Callable[[dict[str, Any]], bool]) -> None:
        roles = self.list_roles()
        first = take_snapshot(roles)
        self.cluster.run_command("job", command, self.job_file)
        status = self.wait_for_job(has_ended)
        usage = compute_usage(first, take_snapshot(roles), 1)
        event_count = self.options.history_rate * HISTORY_DAYS * DAY_S
        self.record_results(**{
            f"{label}_s": round(usage["seconds"], 1),
            f"{label}_restarts": status["restart_count"],
            **{
                f"{label}_{role}_us_per_event": round(usage["roles"][role]["cores"] * usage["seconds"] * 1e6 / event_count, 2)
                for role in ("worker", "log")
            },
        })

    def drop_page_cache(self) -> None:
        """Every read of the history then goes to the disk, as if the page cache were too small for it."""
        while not self.has_ended.is_set():
            for path in self.cluster.directory.glob("**/shards/*/*/*"):
                with suppress(FileNotFoundError), path.open("rb") as file:
                    if path.stat().st_mtime < time.time() - 5:
                        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            self.has_ended.wait(2)

    def measure_live_load(self) -> None:
        options = self.options
        stop_file, load_stop_file = self.directory / "latency.stop", self.directory / "load.stop"
        ready_file = self.directory / "latency.ready"
        self.tools.start_tool("latency", [
            "verify", self.job_file, "--mode", "latency", "--no-input-floor", "--stop-file", stop_file, "--drain", "1s", "--ready-file", ready_file,
        ], LATENCY_JAVA_OPTIONS)
        self.tools.wait_until(ready_file.exists)
        common = ["--cards", options.cards, "--duration", "1h", "--stop-file", load_stop_file]
        self.tools.start_tool("repeats", ["load", "--rate", options.repeat_rate, "--seed", REPEATED_DAY, "--producers", 1, *common], "-Xmx256m")
        start_s = self.tools.start_load("live", options.rate, common)
        self.tools.wait_until(lambda: time.time() >= start_s + options.seconds)
        status = self.wait_for_job(lambda status: True)
        self.record_results(
            state_mib=status["metrics"]["state_bytes"] >> 20,
            log_mib=measure_directory_bytes(self.cluster.directory) >> 20,
        )
        self.measure_restart()
        load_stop_file.touch()
        for name in ("repeats", "live"):
            self.tools.await_report(name)
        stop_file.touch()
        for topic in self.tools.await_report("latency")["latency"]["topics"]:
            seconds = [
                point["latency"] for point in topic["series"] if WARM_UP_S <= point["time_ms"] / 1000 - start_s < options.seconds - 1
            ]
            p99s_ms = sorted(second["p99_ms"] for second in seconds)
            self.record_results(**{f"{topic['topic']}_{name}": p99s_ms[index] for name, index in [("median_p99_ms", len(p99s_ms) // 2), ("max_p99_ms", -1)]})

    def measure_restart(self) -> None:
        """From the kill of all workers until every key group has committed later rows, and until they have caught up."""
        roles = self.list_roles()
        kill_s = time.time()
        for pid, role in roles.items():
            if role == "worker":
                os.kill(pid, signal.SIGKILL)
        self.cluster.run_command("cluster", "start")
        started_s = time.time()
        self.wait_for_job(lambda status: status["committed_watermark"] > kill_s * 1000)
        resumed_s = time.time()
        self.wait_for_job(lambda status: status["committed_watermark"] > (time.time() - 0.5) * 1000)
        self.record_results(
            process_start_s=round(started_s - kill_s, 1), restart_s=round(resumed_s - kill_s, 1), catch_up_s=round(time.time() - kill_s, 1)
        )

    def recount_rows(self, start_ms: int) -> None:
        if self.options.recount_memory == "0":
            self.record_results(verdict="UNCHECKED")
            return
        from .long_state_recount import Recount  # Only the recount needs DuckDB.

        end_s = time.time()
        self.wait_for_job(lambda status: status["committed_watermark"] > end_s * 1000)
        self.cluster.run_command("job", "cancel", JOB_NAME)
        recount = Recount(self.cluster, self.directory, self.options.recount_memory)
        recount.load_events(TOPIC, f"{JOB_NAME}-exceptions")
        self.record_results(**recount.compare_rows("card-counts", start_ms))


def main() -> int:
    options = parse_options()
    result = run_in_temporary_directory(
        options.data_parent, lambda directory, cleanup: LongStateBenchmark(options, directory, cleanup).run_benchmark()
    )
    print(*(f"{name}={value}" for name, value in result.items()))
    return 0 if result["verdict"] in ("EXACT", "UNCHECKED") else 1
