"""A run of the main job with phases of lookups. The rows' latency in each phase is compared with that before the first."""

import argparse
import json
import shutil
import subprocess
import sys
import time
from contextlib import ExitStack
from pathlib import Path
from statistics import mean
from typing import Any, Optional

from .benchmark import Benchmark, run_in_temporary_directory
from .cluster import pin_command
from .job_file import remove_field
from .options import REPOSITORY, parse_options
from .summary import format_result
from .tools import CLIENT_NICENESS, Tools
from .usage import compute_usage, take_snapshot

CLIENT_DIRECTORY = REPOSITORY / "benchmarks/lookup-clients"
# No collection happens within a phase.
CLIENT_JAVA_OPTIONS = ["-XX:+UseParallelGC", "-Xms2g", "-Xmx2g", "-Xmn1g", "-XX:+AlwaysPreTouch"]
FIRST_VALKEY_PORT_OFFSET = 1000
# The load ends earlier, after the last phase.
MAX_LOAD_S = 3600


class LookupBenchmark(Benchmark):
    def __init__(self, options: argparse.Namespace, directory: Path, cleanup: ExitStack) -> None:
        super().__init__(options, directory, cleanup)
        self.answers_file = directory / "answers.txt"
        self.answers_file.touch()
        self.stop_file = directory / "stop-load"
        options.load_options += ["--stop-file", self.stop_file]
        options.verify_options += ["--lookups-file", self.answers_file]
        if options.produce_then_read:
            text = remove_field(remove_field(self.job_file.read_text(), "event_time"), "max_out_of_orderness")
            self.job_file.write_text(text)

    def measure_usage(self, tools: Tools, status: dict[str, Any], load_start_s: float) -> Optional[dict[str, Any]]:
        """Runs the phases instead. Each has the cores of the workers and of Valkey since the previous one ended."""
        options = self.options
        roles_by_pid = {node["pid"]: node["role"] for node in status["nodes"]}
        if options.produce_then_read:
            arguments = ["ProduceThenRead.java", status["bootstrap_servers"], status["lookup_servers"], options.client_warm_up, options.phase]
        else:
            arguments = ["LookupLoad.java", status["lookup_servers"], self.start_valkey(roles_by_pid) if options.valkey_server else "", options.lookup_rate]
            arguments += [options.client_warm_up, options.phase, options.client_threads, self.answers_file]
        tools.wait_until(lambda: time.time() >= load_start_s + options.warm_up)
        start_s, snapshot = time.time(), take_snapshot(roles_by_pid)
        tools.wait_until(lambda: time.time() >= start_s + options.phase)
        self.phases = []

        def add_phase(phase: dict[str, Any]) -> None:
            nonlocal snapshot
            previous, snapshot = snapshot, take_snapshot(roles_by_pid)
            self.phases.append({**phase, "usage": compute_usage(previous, snapshot, options.rate)})

        add_phase({"name": "none", "start_ms": 1000 * start_s, "end_ms": 1000 * time.time()})
        class_path = f"{REPOSITORY}/target/launcher/current/verifier-lib/*"
        command = ["nice", "-n", CLIENT_NICENESS, "java", *CLIENT_JAVA_OPTIONS, "-cp", class_path, *arguments]
        client = self.start_process(options.tool_cores, command, cwd=CLIENT_DIRECTORY, stdout=subprocess.PIPE)
        for line in client.stdout:
            add_phase(json.loads(line))
        if client.wait() != 0:
            raise RuntimeError(f"the lookup client exited with {client.returncode}")
        self.stop_file.touch()
        options.seconds = time.time() - load_start_s
        return None

    def start_valkey(self, roles_by_pid: dict[int, str]) -> str:
        """One server for each worker, on the engine's cores."""
        ports = [self.options.base_port + FIRST_VALKEY_PORT_OFFSET + index for index in range(self.options.workers)]
        for port in ports:
            command = [self.options.valkey_server, "--bind", "127.0.0.1", "--port", port, "--save", ""]
            roles_by_pid[self.start_process(self.options.engine_cores, command, stdout=subprocess.DEVNULL).pid] = "valkey"
        return ",".join(f"127.0.0.1:{port}" for port in ports)

    def start_process(self, cores: Optional[str], command: list[Any], **options: Any) -> subprocess.Popen:
        process = subprocess.Popen(pin_command(cores, command), start_new_session=True, **options)
        self.cleanup.callback(process.wait)
        self.cleanup.callback(process.kill)
        return process

    def run_benchmark(self) -> dict[str, Any]:
        return {**super().run_benchmark(), "phases": self.phases}


def compute_row_p99_ms(summary: dict[str, Any], phase: dict[str, Any]) -> float:
    """The mean over the phase's seconds of the worst topic's P99."""
    peaks_ms: dict[int, int] = {}
    for point in (point for topic in summary["latency"]["topics"] for point in topic["series"]):
        if phase["start_ms"] <= point["time_ms"] <= phase["end_ms"] - 1000:
            peaks_ms[point["time_ms"]] = max(peaks_ms.get(point["time_ms"], 0), point["latency"]["p99_ms"])
    return mean(peaks_ms.values() or [0])


def format_phases(summary: dict[str, Any]) -> str:
    lines = [f"{'phase':<18}{'answers/s':>10}{'errors':>8}{'P50 us':>8}{'P99':>8}{'P99.9':>8}{'max':>8}{'rows P99 ms':>13}  cores"]
    for phase in summary["phases"]:
        rate = 1000 * phase.get("answers", 0) / (phase["end_ms"] - phase["start_ms"])
        figures = "".join(f"{phase.get(name, 0):>8}" for name in ["errors", "p50_us", "p99_us", "p999_us", "max_us"])
        pools = [pool for pool in phase["usage"]["thread_pools"] if any(name in pool["name"] for name in ["data", "lookup", "valkey"])]
        cores = ", ".join(f"{pool['name']} {pool['cores']:.1f}" for pool in pools if pool["cores"] >= 0.05)
        lines.append(f"{phase['name']:<18}{rate:>10.0f}{figures}{compute_row_p99_ms(summary, phase):>13.0f}  {cores}")
    compared_count = summary["recount"]["compared_lookup_count"] if summary["recount"] else 0
    return "\n".join([*lines, f"{format_result(summary)} compared_lookups={compared_count}"])


def main() -> int:
    parser = argparse.ArgumentParser(
        prog="benchmarks/lookups", description=__doc__, epilog="Other options are those of benchmarks/run, except --seconds.",
        formatter_class=argparse.ArgumentDefaultsHelpFormatter, allow_abbrev=False,
    )
    parser.add_argument("--lookup-rate", type=int, default=100_000, help="lookups per second")
    parser.add_argument("--phase", type=int, default=10, help="seconds of each phase")
    parser.add_argument("--client-warm-up", type=int, default=10, help="seconds of lookups before the measured ones")
    parser.add_argument("--client-threads", type=int, default=4, help="each spins on a core, and has 16 connections")
    parser.add_argument("--valkey-server", default="valkey-server", help="the program; empty to end before Valkey and the flood")
    parser.add_argument("--produce-then-read", action="store_true", help="removes event_time from the job, and times scorers instead")
    own_options, remaining = parser.parse_known_args()
    sys.argv[1:] = ["--recount", "deferred", *remaining]
    options = parse_options()
    vars(options).update(vars(own_options))
    if not options.produce_then_read and options.valkey_server and not shutil.which(options.valkey_server):
        parser.error(f"--valkey-server={options.valkey_server} is not installed")
    if options.recount == "live":
        parser.error("--recount=live would start before the answers are recorded")
    options.seconds = MAX_LOAD_S
    summary = run_in_temporary_directory(
        options.data_parent, lambda directory, cleanup: LookupBenchmark(options, directory, cleanup).run_benchmark()
    )
    print(format_phases(summary))
    return 1 if summary["verdict"] in ("MISMATCH", "INCONCLUSIVE", "LATE_UNEXPLAINED") else 0
