"""A local cluster, driven through bin/gangway."""

import argparse
import json
import os
import re
import signal
import subprocess
import tempfile
import urllib.error
import urllib.request
from contextlib import contextmanager
from dataclasses import dataclass
from http import HTTPStatus
from ipaddress import IPv4Address
from pathlib import Path
from typing import Any, Iterator, Optional

from .job_file import find_fields

LAUNCHER = Path(__file__).resolve().parents[2] / "bin/gangway"
COMMAND_TIMEOUT_S = 600
STATUS_TIMEOUT_S = 10
# The part of a log node's disk that the input retains, and that all outputs together retain.
DISK_SHARE = 0.3


def pin_command(cores: Optional[str], command: list[Any]) -> list[str]:
    return (["taskset", "--cpu-list", cores] if cores else []) + [str(argument) for argument in command]


def run_program(*command: Any, input_text: Optional[str] = None) -> str:
    arguments = [str(argument) for argument in command]
    result = subprocess.run(arguments, input=input_text, capture_output=True, text=True, timeout=COMMAND_TIMEOUT_S, check=False)
    if result.returncode != 0:
        raise RuntimeError(f"'{' '.join(arguments)}' exited with {result.returncode}: {result.stderr.strip() or result.stdout}")
    return result.stdout


def request_job_status(api_addresses: list[str], name: str) -> dict[str, Any]:
    """The command would start a JVM for each poll. Only the active coordinator answers."""
    for address in api_addresses:
        try:
            with urllib.request.urlopen(f"http://{address}/api/v1/jobs/{name}", timeout=STATUS_TIMEOUT_S) as response:
                return json.load(response)
        except urllib.error.HTTPError as error:
            if error.code != HTTPStatus.SERVICE_UNAVAILABLE:
                raise
    raise RuntimeError(f"no coordinator of addresses={api_addresses} is active")


@dataclass(frozen=True)
class Cluster:
    launcher: Path
    directory: Path
    cores: Optional[str]

    def run_command(self, *arguments: Any) -> str:
        """Returns the command's stdout. Nodes inherit the CPU affinity of the command that starts them."""
        return run_program(*pin_command(self.cores, [self.launcher, *arguments, "--dir", self.directory]))

    def start_log(self, options: argparse.Namespace, topic: str) -> None:
        self.run_command(
            "cluster", "start", "--workers", options.workers, "--slots", options.slots, "--log-nodes", options.log_nodes,
            "--coordinators", options.coordinators, "--base-port", options.base_port, *options.cluster_options,
        )
        self.run_command("topic", "create", topic, "--partitions", options.partitions)

    def separate_workers(self, workers_per_host: int = 1) -> None:
        """Restarts each workers_per_host workers on their own loopback address, which the engine treats as another host."""
        for index, (node_id, pid) in enumerate(self.find_pids("worker").items()):
            command, variables = (Path(f"/proc/{pid}/{name}").read_bytes().split(b"\0")[:-1] for name in ("cmdline", "environ"))
            cores = ",".join(map(str, os.sched_getaffinity(pid)))
            os.kill(pid, signal.SIGKILL)
            config_file = self.directory / f"config/{node_id}.yaml"
            host = IPv4Address("127.0.1.1") + index // workers_per_host
            config_file.write_text(re.sub(r"(?m)^(address: \W?)127\.0\.0\.1", rf"\g<1>{host}", config_file.read_text()))
            with (self.directory / f"logs/{node_id}.log").open("a") as log:
                subprocess.run(
                    ["setsid", "--fork", *pin_command(cores, []), *command],
                    env=dict(variable.split(b"=", 1) for variable in variables), stdout=log, stderr=log, check=True,
                )
        self.run_command("cluster", "start")

    def start_job(self, options: argparse.Namespace, job_file: Path) -> None:
        self.run_command("job", "submit", job_file)
        if options.recount == "deferred":
            return
        job_text = job_file.read_text(encoding="utf-8")
        time_limit = ["--retention", options.topic_retention] if options.topic_retention else []
        disk_bytes = min(node["total_disk_bytes"] for node in self.fetch_status()["nodes"] if node["role"] == "log")
        for topics in (find_fields(job_text, "topic"), find_fields(job_text, "output")):
            size_limit = int(DISK_SHARE * disk_bytes / len(topics))
            for topic in topics:
                self.run_command("topic", "alter", topic, "--retention-bytes", size_limit, *time_limit)

    def create_client_arguments(self) -> list[Any]:
        return ["--dir", self.directory]

    def stop_cluster(self) -> None:
        if self.directory.exists():
            self.run_command("cluster", "stop")

    def fetch_status(self) -> dict[str, Any]:
        return json.loads(self.run_command("cluster", "status", "--json"))

    def find_pids(self, role: Optional[str] = None) -> dict[str, int]:
        """By the id of each running node."""
        return {node["id"]: node["pid"] for node in self.fetch_status()["nodes"] if node["pid"] and role in (None, node["role"])}

    def fetch_job_status(self, name: str) -> dict[str, Any]:
        return json.loads(self.run_command("job", "status", name, "--json"))


@contextmanager
def run_small_cluster(*options: str) -> Iterator[Cluster]:
    """Three log nodes and one worker, in a temporary directory."""
    with tempfile.TemporaryDirectory(prefix="gangway-") as parent:
        cluster = Cluster(LAUNCHER, Path(parent, "cluster"), None)
        try:
            cluster.run_command("cluster", "start", "--workers=1", "--worker-heap=384m", *options)
            yield cluster
        finally:
            cluster.stop_cluster()


@contextmanager
def serve_input_topic() -> Iterator[tuple[Cluster, str]]:
    """Yields a small cluster with the topic `input`, and its bootstrap servers."""
    with run_small_cluster("--coordinators=1", "--log-heap=384m", "--log-disk-limit=1g") as cluster:
        cluster.run_command("topic", "create", "input", "--partitions=6")
        yield cluster, cluster.fetch_status()["bootstrap_servers"]
