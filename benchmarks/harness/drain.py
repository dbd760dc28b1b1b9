"""The rate at which the main job drains a backlog, and the CPU time of each kind of thread meanwhile."""

import argparse
import re
import shlex
import shutil
import statistics
import subprocess
import time
from collections import defaultdict
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from .benchmark import RECOUNT_JAVA_OPTIONS, run_in_temporary_directory
from .cluster import Cluster, request_job_status
from .job_file import replace_field
from .options import REPOSITORY, STAGE_COUNT
from .summary import format_mismatches, format_steps
from .tools import Tools
from .usage import Snapshot, take_snapshot

JOB_NAME = "card-velocity"
TOPIC = "authorizations"
DRAIN_TIMEOUT_S = 300
# The measurement leaves out the restart, and the end at which the partitions reach their tails.
FIRST_SHARE = 0.1
END_LAG_S = 2
MIN_REPORTED_CORES = 0.05


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="benchmarks/drain", description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--rate", type=int, default=400_000, help="events per second; the load continues during each drain")
    parser.add_argument("--producers", type=int, default=4, help="more producers send smaller batches")
    parser.add_argument("--warm-up", type=int, default=15, help="seconds of load before the first suspension")
    parser.add_argument("--backlog-seconds", type=int, default=30, help="duration of each suspension")
    parser.add_argument("--repeats", type=int, default=2, help="suspensions")
    parser.add_argument("--workers", type=int, default=8, help="worker processes, each with one data loop")
    parser.add_argument("--workers-per-host", type=int, help="gives each so many workers their own loopback address")
    parser.add_argument("--partitions", type=int, help="partitions of the input topic; by default one for each worker")
    parser.add_argument("--max-parallelism", type=int, help="key groups")
    parser.add_argument("--recount", action="store_true", help="recounts every row afterwards")
    parser.add_argument("--probe", type=shlex.split, metavar="'COMMAND'", help="runs during each drain, with the cluster's directory as its last argument")
    parser.add_argument("--checkout", type=Path, default=REPOSITORY, help="checkout or release of the engine")
    parser.add_argument("--data-parent", type=Path, help="directory in which the cluster's directory is created")
    parser.add_argument("--cluster-options", type=shlex.split, default=[], metavar="'OPTIONS'", help="passed to 'gangway cluster start'")
    parser.add_argument("--load-options", type=shlex.split, default=[], metavar="'OPTIONS'", help="passed to 'gangway load'")
    return parser.parse_args()


class DrainBenchmark:
    def __init__(self, options: argparse.Namespace, directory: Path, cleanup: ExitStack) -> None:
        self.options = options
        self.directory = directory
        self.cluster = Cluster(options.checkout / "bin/gangway", directory / "cluster", None)
        self.tools = Tools(REPOSITORY / "bin/gangway", directory, self.cluster.create_client_arguments(), None)
        cleanup.callback(self.cluster.stop_cluster)
        cleanup.callback(self.tools.stop_tools)

    def run_benchmark(self) -> dict[str, Any]:
        options = self.options
        job_file = self.start_job()
        status = self.cluster.fetch_status()
        stop_file = self.directory / "load.stop"
        duration_s = options.warm_up + options.repeats * (options.backlog_seconds + DRAIN_TIMEOUT_S)
        self.tools.start_load("load", options.rate, ["--duration", f"{duration_s}s", "--stop-file", stop_file, *options.load_options], "", options.producers)
        time.sleep(options.warm_up)
        rates = [self.measure_drain(status) for _ in range(options.repeats)]
        stop_file.touch()
        self.tools.await_report("load")
        result = {"verdict": "NOT_CHECKED", "rates": rates, "job": self.cluster.fetch_job_status(JOB_NAME)}
        if options.recount:
            arguments = ["verify", job_file, "--mode", "recount", "--load-report", self.tools.get_report_path("load")]
            self.tools.start_tool("recount", arguments, RECOUNT_JAVA_OPTIONS)
            recount = self.tools.await_report("recount")
            print("\n".join(format_mismatches(recount)))
            result["verdict"] = recount["verdict"]
        return result

    def start_job(self) -> Path:
        options = self.options
        self.cluster.run_command("cluster", "start", "--workers", options.workers, "--data-loops", 1, "--slots", STAGE_COUNT, *options.cluster_options)
        self.cluster.run_command("topic", "create", TOPIC, "--partitions", options.partitions or options.workers)
        if options.workers_per_host:
            self.cluster.separate_workers(options.workers_per_host)
        text = replace_field((REPOSITORY / "examples/card-velocity.yaml").read_text(encoding="utf-8"), "parallelism", options.workers)
        shutil.copy(REPOSITORY / "examples/authorization.avsc", self.directory)
        job_file = self.directory / "job.yaml"
        job_file.write_text((f"max_parallelism: {options.max_parallelism}\n" if options.max_parallelism else "") + text, encoding="utf-8")
        self.cluster.run_command("job", "submit", job_file)
        return job_file

    def measure_drain(self, status: dict[str, Any]) -> int:
        """The load has a constant rate, so the committed watermark measures the progress. Returns events per second."""
        options = self.options
        roles_by_pid = {node["pid"]: node["role"] for node in status["nodes"]}
        self.cluster.run_command("job", "suspend", JOB_NAME)
        suspension_s = time.time()
        time.sleep(options.backlog_seconds)
        self.cluster.run_command("job", "resume", JOB_NAME)
        resume_s = time.time()
        jobs = []

        def has_passed(watermark_s: float) -> bool:
            jobs.append(request_job_status(status["connect"].split(","), JOB_NAME))
            if jobs[-1]["state"] == "FAILED" or time.time() > resume_s + DRAIN_TIMEOUT_S:
                raise RuntimeError(f"the job has not drained its backlog: state={jobs[-1]['state']} {jobs[-1]['reason']}")
            return jobs[-1]["committed_watermark"] / 1000 >= watermark_s

        self.tools.wait_until(lambda: has_passed(suspension_s + FIRST_SHARE * options.backlog_seconds))
        first_watermark_ms, first = jobs[-1]["committed_watermark"], take_snapshot(roles_by_pid)
        probe = subprocess.Popen([*options.probe, self.cluster.directory]) if options.probe else None
        self.tools.wait_until(lambda: has_passed(time.time() - END_LAG_S))
        last = take_snapshot(roles_by_pid)
        event_count = (jobs[-1]["committed_watermark"] - first_watermark_ms) / 1000 * options.rate
        rate = round(event_count / (last.time_s - first.time_s))
        print(f"{rate:,} events/s for {last.time_s - first.time_s:.1f} s, from {first.time_s - resume_s:.1f} s after the resume")
        print("\n".join(format_threads(first, last, event_count) + format_steps(jobs[-1]["metrics"])), flush=True)
        if probe:
            probe.wait()
        return rate


def format_threads(first: Snapshot, last: Snapshot, event_count: float) -> list[str]:
    """For each thread pool: its CPU time for each event, and the cores of its three busiest threads and of its median one."""
    seconds = last.time_s - first.time_s
    cores_by_pool = defaultdict(list)
    wait_cores_by_pool: dict[str, float] = defaultdict(float)
    for pid in first.processes.keys() & last.processes.keys():
        before, after = first.processes[pid], last.processes[pid]
        for thread, cpu_s in after.thread_cpu_s.items():
            pool = f"{after.role}/{re.sub(r'[-#_ ]+[0-9].*', '', thread[1])}"
            cores_by_pool[pool].append((cpu_s - before.thread_cpu_s.get(thread, 0)) / seconds)
            wait_cores_by_pool[pool] += (after.thread_wait_s[thread] - before.thread_wait_s.get(thread, 0)) / seconds
    return [
        f"  {pool:<24} {sum(cores) * seconds * 1e6 / event_count:.2f} us/event, {sum(cores):.1f} cores and {wait_cores_by_pool[pool]:.1f} runnable;"
        f" busiest {' '.join(f'{value:.2f}' for value in sorted(cores, reverse=True)[:3])}, median {statistics.median(cores):.2f}"
        for pool, cores in sorted(cores_by_pool.items(), key=lambda item: -sum(item[1]))
        if sum(cores) >= MIN_REPORTED_CORES
    ]


def main() -> int:
    options = parse_options()
    result = run_in_temporary_directory(options.data_parent, lambda directory, cleanup: DrainBenchmark(options, directory, cleanup).run_benchmark())
    print(
        f"verdict={result['verdict']} late={result['job']['totals']['late']} restarts={result['job']['restart_count']}"
        f" drain_rates={','.join(map(str, result['rates']))} last_drain_rate={result['rates'][-1]}"
    )
    return int(result["verdict"] not in ("EXACT", "NOT_CHECKED"))
