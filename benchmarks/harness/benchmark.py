"""One benchmark run, from starting the cluster to removing it."""

import argparse
import json
import shutil
import signal
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import asdict
from pathlib import Path
from typing import Any, Callable, Optional

from .critical_path import PathFinder, Pause, summarize_trace
from .engines import create_cluster
from .faults import FaultInjector
from .firewall import enter_network_namespace
from .job_file import find_fields, write_append_time_job, write_job_file
from .options import REPOSITORY, parse_options
from .phases import summarize_phases
from .recordings import Recordings
from .summary import compute_delivered_rate, format_summary
from .tools import Tools
from .usage import compute_usage, measure_directory_bytes, take_snapshot

# A preallocated heap keeps page faults and heap growth out of the timestamps.
LATENCY_JAVA_OPTIONS = "-Xms1g -Xmx2g -Xmn512m -XX:+AlwaysPreTouch -XX:ParallelGCThreads=4"
RECOUNT_JAVA_OPTIONS = "-XX:MaxGCPauseMillis=500"
STATUS_LEAD_S = 2
RECOUNT_NICENESS = 5
EVENTS_PER_RECOUNT_THREAD = 125_000
EVENTS_PER_LATENCY_CONSUMER = 700_000
RAMP_FACTOR = 0.25
STOP_SIGNALS = [signal.SIGINT, signal.SIGTERM, signal.SIGHUP]


class Benchmark:
    def __init__(self, options: argparse.Namespace, directory: Path, cleanup: ExitStack) -> None:
        self.options = options
        self.cleanup = cleanup
        self.report_directory = directory / "reports"
        self.report_directory.mkdir()
        self.faults_file = self.report_directory / "faults.txt"
        self.recordings = Recordings(directory / "recordings") if options.trace else None
        if self.recordings:
            options.cluster_options += [f"--jvm-option={option}" for option in self.recordings.list_java_options("nodes")]
        self.cluster = create_cluster(options, directory / "cluster")
        self.job_file = write_job_file(options, self.report_directory)
        job_text = self.job_file.read_text(encoding="utf-8")
        self.job_name = find_fields(job_text, "name")[0]
        self.input_topic = find_fields(job_text, "topic")[0]

    def run_benchmark(self) -> dict[str, Any]:
        options = self.options
        if options.output:
            self.cleanup.callback(self.copy_reports)
        print(f"starting a cluster in {self.cluster.directory}", file=sys.stderr)
        self.cleanup.callback(self.cluster.stop_cluster)
        self.cluster.start_log(options, self.input_topic)
        if options.separate_hosts:
            self.cluster.separate_workers()
        self.cluster.start_job(options, write_append_time_job(self.job_file) if options.append_time else self.job_file)
        status = self.cluster.fetch_status()
        tools = Tools(REPOSITORY / "bin/gangway", self.report_directory, self.cluster.create_client_arguments(), options.tool_cores)
        self.cleanup.callback(tools.stop_tools)
        load_start_s = self.start_tools(tools)

        executor = self.cleanup.enter_context(ThreadPoolExecutor(max(len(options.fault), 1)))
        cancellation = threading.Event()
        self.cleanup.callback(cancellation.set)
        pauses: list[Pause] = []
        injector = FaultInjector(
            self.cluster, self.job_name, self.faults_file, load_start_s, cancellation, tools.processes["load"].pid, pauses
        )
        injections = [executor.submit(injector.inject_fault, fault) for fault in options.fault]
        usage = self.measure_usage(tools, status, load_start_s)
        for injection in injections:
            injection.result()

        load = tools.await_report("load")
        del load["acknowledged_blocks"]
        latency = tools.await_report("latency")["latency"]
        job = self.cluster.fetch_job_status(self.job_name)
        trace = self.read_trace(self.recordings, pauses, load_start_s) if self.recordings else None
        disk_bytes = measure_directory_bytes(self.cluster.directory)
        if options.recount == "deferred":
            self.start_recount(tools)
        recount = {"verdict": "NOT_CHECKED", "recount": None} if options.recount == "none" else tools.await_report("recount")
        summary = {
            "arguments": sys.argv[1:],
            "rate": options.rate,
            "delivered_rate": compute_delivered_rate(latency, load_start_s + options.warm_up, load_start_s + options.seconds),
            "seconds": options.seconds,
            "workers": options.workers,
            "verdict": recount["verdict"],
            "recount": recount["recount"],
            "lateness": recount.get("lateness"),
            "lookups": recount.get("lookups"),
            "load": load,
            "latency": latency,
            "usage": usage,
            "trace": trace,
            "disk_bytes": disk_bytes,
            "job": job,
            "load_start_ms": round(1000 * load_start_s),
            "exclusions": self.list_exclusions(),
        }
        (self.report_directory / "summary.json").write_text(json.dumps(summary, indent=1))
        return summary

    def start_tools(self, tools: Tools) -> float:
        """Returns the time of the load's first event, in epoch seconds."""
        options = self.options
        ready_file = self.report_directory / "latency.ready"
        arguments = ["--warm-up", f"{options.warm_up}s", "--faults-file", self.faults_file, "--ready-file", ready_file]
        arguments += ["--latency-consumers", options.rate // EVENTS_PER_LATENCY_CONSUMER + 1]
        arguments += ["--drain", f"{options.drain}s"] if options.drain else []
        tools.start_tool("latency", self.create_verify_arguments(tools, "latency") + arguments, LATENCY_JAVA_OPTIONS)
        if options.recount == "live":
            self.start_recount(tools)
        tools.wait_until(ready_file.exists)
        arguments = ["--topic", self.input_topic, "--duration", f"{options.seconds}s", "--format", options.format]
        arguments += ["--string-ids"] * options.string_ids + ["--string-cards"] * options.string_cards
        if options.ramp:
            arguments += ["--burst-factor", RAMP_FACTOR, "--burst-start", "0s", "--burst-duration", f"{options.ramp}s"]
        java_options = self.recordings.list_java_options("load") if self.recordings else []
        return tools.start_load("load", options.rate, arguments + options.load_options, " ".join(java_options))

    def read_trace(self, recordings: Recordings, stops: list[Pause], load_start_s: float) -> dict[str, Any]:
        trace = recordings.read_trace(self.cluster.fetch_status()["nodes"], 1000 * load_start_s)
        trace.pauses.extend(stops)
        if self.options.output:
            (self.report_directory / "trace.json").write_text(json.dumps(asdict(trace)))
        interval_ms = 1000 * (load_start_s + self.options.warm_up), 1000 * (load_start_s + self.options.seconds - 1)
        return summarize_trace(trace, *interval_ms) | {"phases": summarize_phases(PathFinder(trace), *interval_ms)}

    def start_recount(self, tools: Tools) -> None:
        heap_option = f" -Xmx{self.options.recount_heap}" if self.options.recount_heap else ""
        arguments = self.create_verify_arguments(tools, "recount")
        if self.options.lookups:
            arguments += ["--lookup-servers", self.cluster.fetch_status()["lookup_servers"]]
        tools.start_tool("recount", arguments, RECOUNT_JAVA_OPTIONS + heap_option, RECOUNT_NICENESS)

    def create_verify_arguments(self, tools: Tools, mode: str) -> list[Any]:
        load_report = tools.get_report_path("load")
        thread_count = min(max(self.options.rate // EVENTS_PER_RECOUNT_THREAD, 4), 32)
        arguments = ["verify", self.job_file, "--mode", mode, "--load-report", load_report, "--threads", thread_count]
        return arguments + self.options.verify_options

    def measure_usage(self, tools: Tools, status: dict[str, Any], load_start_s: float) -> Optional[dict[str, Any]]:
        """Measures from the end of the warm-up until just before the first fault or the end of the load."""
        options = self.options
        end_s = min([options.seconds] + [fault.start_s for fault in options.fault]) - 0.5
        if end_s <= options.warm_up:
            return None
        roles_by_pid = {node["pid"]: node["role"] for node in status["nodes"]}
        roles_by_pid.update({process.pid: name for name, process in tools.processes.items()})
        tools.wait_until(lambda: time.time() >= load_start_s + options.warm_up)
        first = take_snapshot(roles_by_pid)
        tools.wait_until(lambda: time.time() >= load_start_s + end_s - STATUS_LEAD_S)
        metrics = self.cluster.fetch_job_status(self.job_name)["metrics"]
        tools.wait_until(lambda: time.time() >= load_start_s + end_s)
        return {**compute_usage(first, take_snapshot(roles_by_pid), options.rate), "job_metrics": metrics}

    def list_exclusions(self) -> list[str]:
        lines = [line for path in self.cluster.directory.glob("logs/coordinator-*.log") for line in path.read_text().splitlines()]
        return [line.partition(" Excluding ")[2] for line in sorted(lines) if " Excluding " in line]

    def copy_reports(self) -> None:
        shutil.copytree(self.report_directory, self.options.output, dirs_exist_ok=True)
        if (self.cluster.directory / "logs").exists():
            shutil.copytree(self.cluster.directory / "logs", self.options.output / "logs", dirs_exist_ok=True)


def set_stop_handler(handler: Any) -> None:
    for signal_number in STOP_SIGNALS:
        signal.signal(signal_number, handler)


def exit_on_stop_signals() -> None:
    set_stop_handler(lambda signal_number, frame: sys.exit(128 + signal_number))


def run_in_temporary_directory(parent: Optional[Path], run: Callable[[Path, ExitStack], dict[str, Any]]) -> dict[str, Any]:
    """Returns the result of run, after its cleanup. An error or a stop signal ends the process, also after the cleanup."""
    exit_on_stop_signals()
    try:
        with ExitStack() as cleanup:
            directory = cleanup.enter_context(tempfile.TemporaryDirectory(prefix="gangway-", dir=parent))
            try:
                return run(Path(directory).resolve(), cleanup)
            finally:
                # A second signal must not interrupt the cleanup.
                set_stop_handler(signal.SIG_IGN)
    except (OSError, RuntimeError, ValueError) as failure:
        sys.exit(f"error: {failure}")


def has_failed(summary: dict[str, Any]) -> bool:
    return summary["verdict"] in ("MISMATCH", "INCONCLUSIVE", "LATE_UNEXPLAINED") or summary["load"]["failed_count"] > 0


def main() -> int:
    options = parse_options()
    if any(fault.action in ("cut", "stall") for fault in options.fault):
        enter_network_namespace()
    summary = run_in_temporary_directory(
        options.data_parent, lambda directory, cleanup: Benchmark(options, directory, cleanup).run_benchmark()
    )
    print(format_summary(summary))
    return int(has_failed(summary))
