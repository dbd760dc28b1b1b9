"""Two jobs on the same data loops: a live one, and one that drains a backlog."""

import argparse
import math
import re
import shlex
import shutil
import statistics
import sys
import time
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from .benchmark import LATENCY_JAVA_OPTIONS, RECOUNT_JAVA_OPTIONS, run_in_temporary_directory
from .cluster import Cluster, request_job_status
from .job_file import replace_field
from .options import REPOSITORY, STAGE_COUNT
from .summary import format_mismatches, format_steps
from .tools import Tools

LIVE_JOB = "live"
LIVE_TOPIC = "live-input"
BACKLOG_TOPIC = "backlog-input"
DRAIN_TIMEOUT_S = 600
LIVE_WARM_UP_S = 4


@dataclass(frozen=True)
class Drain:
    """From the job's first commit to the one that passes the end of the backlog. Times are in epoch seconds."""

    start_s: float
    end_s: float
    events_per_second: int
    metrics: dict[str, Any]


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="benchmarks/isolation",
        description="Drains a backlog alone, runs a live job alone, and then does both on the same data loops.",
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    parser.add_argument("--rate", type=int, default=50_000, help="events per second of the live job")
    parser.add_argument("--solo-seconds", type=int, default=6, help="how long the live job is measured alone")
    parser.add_argument("--backlog-rate", type=int, default=1_000_000, help="events per second that fill the backlog")
    parser.add_argument("--backlog-seconds", type=int, default=12, help="duration of the load that fills the backlog")
    parser.add_argument("--backlog-mode", choices=["live", "backfill"], default="live", help="mode of the draining job")
    parser.add_argument("--recount-backlog", action="store_true", help="also recounts the job that drained beside the live job")
    parser.add_argument("--workers", type=int, default=2, help="worker processes, each with one data loop")
    parser.add_argument("--partitions", type=int, default=16, help="partitions of each input topic")
    parser.add_argument("--base-port", type=int, default=19000, help="first of 1,000 ports")
    parser.add_argument("--checkout", type=Path, default=REPOSITORY, help="checkout or release of the engine")
    parser.add_argument("--data-parent", type=Path, help="directory in which the cluster's directory is created")
    parser.add_argument("--engine-cores", help="CPU list for the nodes, such as 0-11")
    parser.add_argument("--tool-cores", help="CPU list for the load generator and the verifier")
    parser.add_argument("--cluster-options", type=shlex.split, default=[], metavar="'OPTIONS'", help="passed to 'gangway cluster start'")
    return parser.parse_args()


class IsolationBenchmark:
    def __init__(self, options: argparse.Namespace, directory: Path, cleanup: ExitStack) -> None:
        self.options = options
        self.directory = directory
        self.cluster = Cluster(options.checkout / "bin/gangway", directory / "cluster", options.engine_cores)
        self.tools = Tools(REPOSITORY / "bin/gangway", directory, self.cluster.create_client_arguments(), options.tool_cores)
        self.api_addresses: list[str] = []
        cleanup.callback(self.cluster.stop_cluster)
        cleanup.callback(self.tools.stop_tools)

    def run_benchmark(self) -> dict[str, Any]:
        options = self.options
        self.start_cluster()
        backlog_end_s = self.fill_backlog()
        self.submit_job("alone", BACKLOG_TOPIC, options.backlog_mode)
        drain_alone = self.measure_drain("alone", backlog_end_s)
        self.cancel_job("alone")

        live_file = self.submit_job(LIVE_JOB, LIVE_TOPIC, "live")
        stop_file, ready_file = self.directory / "live.stop", self.directory / "latency.ready"
        solo_end_offset_s = LIVE_WARM_UP_S + options.solo_seconds
        self.start_verifier("latency", live_file, "live-load", ["--warm-up", f"{solo_end_offset_s}s", "--ready-file", ready_file])
        self.tools.wait_until(ready_file.exists)
        live_start_s = self.tools.start_load("live-load", options.rate, ["--topic", LIVE_TOPIC, "--duration", f"{DRAIN_TIMEOUT_S}s", "--stop-file", stop_file])
        self.tools.wait_until(lambda: time.time() >= live_start_s + solo_end_offset_s)
        solo_metrics = self.fetch_job_status(LIVE_JOB)["metrics"]

        shared_file = self.submit_job("shared", BACKLOG_TOPIC, options.backlog_mode)
        drain_shared = self.measure_drain("shared", backlog_end_s)
        live_job = self.fetch_job_status(LIVE_JOB)
        stop_file.touch()
        self.tools.await_report("live-load")
        self.start_verifier("recount", live_file, "live-load", [])
        recounts = [self.tools.await_report("recount")]
        latency = self.tools.await_report("latency")["latency"]
        if options.recount_backlog:
            self.start_verifier("backlog-recount", shared_file, "backlog-load", [])
            recounts.append(self.tools.await_report("backlog-recount"))
        return {
            "recounts": recounts,
            "solo": summarize_seconds(latency, live_start_s + LIVE_WARM_UP_S, live_start_s + solo_end_offset_s),
            "shared": summarize_seconds(latency, drain_shared.start_s, drain_shared.end_s),
            "solo_metrics": solo_metrics,
            "latency": latency,
            "live_job": live_job,
            "drain_alone": drain_alone,
            "drain_shared": drain_shared,
        }

    def start_cluster(self) -> None:
        """With one data loop and the slots of two jobs per worker, both jobs have a member on every loop."""
        options = self.options
        self.cluster.run_command(
            "cluster", "start", "--workers", options.workers, "--data-loops", 1, "--slots", 2 * STAGE_COUNT,
            "--base-port", options.base_port, *options.cluster_options,
        )
        for topic in [LIVE_TOPIC, BACKLOG_TOPIC]:
            self.cluster.run_command("topic", "create", topic, "--partitions", options.partitions)
        self.api_addresses = self.cluster.fetch_status()["connect"].split(",")

    def fill_backlog(self) -> float:
        """Returns the time of the last event. A job reads the events meanwhile, so that no measurement includes compilation."""
        options = self.options
        self.submit_job("warm-up", BACKLOG_TOPIC, "live")
        start_s = self.tools.start_load("backlog-load", options.backlog_rate, ["--topic", BACKLOG_TOPIC, "--duration", f"{options.backlog_seconds}s"])
        self.tools.await_report("backlog-load")
        self.cancel_job("warm-up")
        return start_s + options.backlog_seconds

    def submit_job(self, name: str, topic: str, mode: str) -> Path:
        print(f"{time.strftime('%T')} submitting job={name}", file=sys.stderr)
        text = (REPOSITORY / "examples/card-velocity.yaml").read_text(encoding="utf-8")
        text = replace_field(replace_field(text, "name", name), "parallelism", self.options.workers)
        text = replace_field(text, "topic", f"{topic}\n  mode: {mode}")
        text = re.sub(r"(output: *)", rf"\1{name}-", text)
        shutil.copy(REPOSITORY / "examples/authorization.avsc", self.directory)
        path = self.directory / f"{name}.yaml"
        path.write_text(text, encoding="utf-8")
        self.cluster.run_command("job", "submit", path)
        return path

    def cancel_job(self, name: str) -> None:
        if self.fetch_job_status(name)["state"] != "FINISHED":
            self.cluster.run_command("job", "cancel", name)

    def start_verifier(self, name: str, job_file: Path, load_name: str, arguments: list[Any]) -> None:
        mode, java_options = ("latency", LATENCY_JAVA_OPTIONS) if name == "latency" else ("recount", RECOUNT_JAVA_OPTIONS)
        common = ["verify", job_file, "--mode", mode, "--load-report", self.tools.get_report_path(load_name)]
        self.tools.start_tool(name, common + arguments, java_options)

    def fetch_job_status(self, name: str) -> dict[str, Any]:
        return request_job_status(self.api_addresses, name)

    def measure_drain(self, name: str, backlog_end_s: float) -> Drain:
        """The backlog has a constant rate, so the committed watermark measures the progress."""
        options = self.options
        deadline_s = time.time() + DRAIN_TIMEOUT_S
        statuses = []

        def has_passed(watermark_s: float) -> bool:
            status = self.fetch_job_status(name)
            if status["state"] == "FAILED" or time.time() > deadline_s:
                raise RuntimeError(f"job={name} has not drained its backlog: state={status['state']} {status['reason']}")
            if status["workers"] and len(set(status["workers"])) != options.workers:
                raise RuntimeError(f"job={name} runs on workers={status['workers']}, expected all {options.workers}")
            statuses.append(status)
            return status["committed_watermark"] / 1000 >= watermark_s

        self.tools.wait_until(lambda: has_passed(backlog_end_s - options.backlog_seconds))
        start_s, event_count = time.time(), (backlog_end_s - statuses[-1]["committed_watermark"] / 1000) * options.backlog_rate
        self.tools.wait_until(lambda: has_passed(backlog_end_s - 0.1))
        end_s = time.time()
        return Drain(start_s, end_s, round(event_count / (end_s - start_s)), statuses[len(statuses) * 3 // 4]["metrics"])


def summarize_seconds(latency: dict[str, Any], start_s: float, end_s: float) -> dict[str, int]:
    """Over the whole seconds between start_s and end_s, of the worst topic."""
    series = [
        [point["latency"] for point in topic["series"] if math.ceil(start_s) <= point["time_ms"] / 1000 <= end_s - 1]
        for topic in latency["topics"]
    ]
    if not all(series):
        raise RuntimeError(f"an output topic has no whole second of rows in an interval of {end_s - start_s:.1f} s")
    return {
        "median_p50_ms": max(round(statistics.median(second["p50_ms"] for second in seconds)) for seconds in series),
        "median_p99_ms": max(round(statistics.median(second["p99_ms"] for second in seconds)) for seconds in series),
        "max_p99_ms": max(second["p99_ms"] for seconds in series for second in seconds),
    }


def find_verdict(result: dict[str, Any]) -> str:
    return "EXACT" if all(recount["verdict"] == "EXACT" for recount in result["recounts"]) else "MISMATCH"


def format_result(result: dict[str, Any]) -> str:
    lines = [line for recount in result["recounts"] for line in format_mismatches(recount)]
    for label, metrics in [
        ("live alone", result["solo_metrics"]), ("live shared", result["live_job"]["metrics"]),
        ("drain alone", result["drain_alone"].metrics), ("drain shared", result["drain_shared"].metrics),
    ]:
        lines += [f"{label}: {line}" for line in format_steps(metrics)]
    for label in ["solo", "shared"]:
        lines.append(f"live latency per second, {label}: " + " ".join(f"{name}={value}" for name, value in result[label].items()))
    fields = {
        "verdict": find_verdict(result),
        "shared_p50_ms": max(topic["latency"]["p50_ms"] for topic in result["latency"]["topics"]),
        "shared_p99_ms": max(topic["latency"]["p99_ms"] for topic in result["latency"]["topics"]),
        "drain_alone": result["drain_alone"].events_per_second,
        "drain_shared": result["drain_shared"].events_per_second,
        "restarts": result["live_job"]["restart_count"],
    }
    return "\n".join([*lines, " ".join(f"{name}={value}" for name, value in fields.items())])


def main() -> int:
    options = parse_options()
    result = run_in_temporary_directory(
        options.data_parent, lambda directory, cleanup: IsolationBenchmark(options, directory, cleanup).run_benchmark()
    )
    print(format_result(result))
    return 0 if find_verdict(result) == "EXACT" else 1
