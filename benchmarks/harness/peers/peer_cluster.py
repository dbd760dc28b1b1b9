"""A peer engine and its brokers, with the methods of Cluster that a run needs."""

import argparse
from pathlib import Path
from typing import Any

from ..job_file import find_fields
from .flink import start_flink
from .jet import start_jet
from .kafka import create_topics, start_brokers
from .processes import Processes
from .settings import select_settings
from .spark import start_spark
from .streams import start_streams


class PeerCluster:
    def __init__(self, directory: Path, options: argparse.Namespace) -> None:
        self.directory = directory
        self.processes = Processes(directory, options.engine_cores)
        self.bootstrap_servers = ""

    def start_log(self, options: argparse.Namespace, topic: str) -> None:
        self.bootstrap_servers = start_brokers(self.processes, options.log_nodes, options.base_port)
        create_topics(self.processes, self.bootstrap_servers, [topic], options.partitions)

    def start_job(self, options: argparse.Namespace, job_file: Path) -> None:
        """The job is compiled into the peer; job_file gives only the names of its topics."""
        output_topics = find_fields(job_file.read_text(encoding="utf-8"), "output")
        create_topics(self.processes, self.bootstrap_servers, output_topics, options.parallelism)
        start_engine = {"flink": start_flink, "jet": start_jet, "spark": start_spark, "streams": start_streams}[options.engine.partition("-")[0]]
        start_engine(self.processes, options, select_settings(options.engine, options.peer_interval_ms), self.bootstrap_servers)

    def create_client_arguments(self) -> list[Any]:
        return ["--bootstrap-servers", self.bootstrap_servers]

    def fetch_status(self) -> dict[str, Any]:
        return {"bootstrap_servers": self.bootstrap_servers, "nodes": self.processes.list_nodes()}

    def fetch_job_status(self, name: str) -> dict[str, Any]:
        workers = [node["id"] for node in self.processes.list_nodes() if node["role"] == "worker"]
        return {"name": name, "workers": workers, "state": "unknown", "restart_count": "unknown", "metrics": {}}

    def stop_cluster(self) -> None:
        self.processes.stop_processes()
