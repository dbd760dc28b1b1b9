"""Gangway between the topics of the peers' Kafka brokers, with the methods of Cluster that a run needs."""

import argparse
from pathlib import Path
from typing import Any

from .cluster import Cluster
from .job_file import find_fields
from .peers.kafka import create_topics
from .peers.peer_cluster import PeerCluster
from .peers.processes import wait_until, write_configuration

# The brokers take the first ports.
CLUSTER_PORT_OFFSET = 200


class BridgedCluster(PeerCluster):
    def __init__(self, directory: Path, options: argparse.Namespace) -> None:
        super().__init__(directory, options)
        self.gangway = Cluster(options.checkout / "bin/gangway", directory / "gangway", options.engine_cores)

    def start_job(self, options: argparse.Namespace, job_file: Path) -> None:
        job_text = job_file.read_text(encoding="utf-8")
        input_topic, output_topics = find_fields(job_text, "topic")[0], find_fields(job_text, "output")
        create_topics(self.processes, self.bootstrap_servers, output_topics, options.parallelism)
        self.gangway.start_log(argparse.Namespace(**{**vars(options), "base_port": options.base_port + CLUSTER_PORT_OFFSET}), input_topic)
        self.gangway.start_job(options, job_file)
        config_file = self.directory / "kafka.properties"
        write_configuration(config_file, {"bootstrap.servers": self.bootstrap_servers}, "=")
        for index, (direction, topic) in enumerate([("import", input_topic), *(("export", topic) for topic in output_topics)]):
            command = [self.gangway.launcher, "bridge", direction, topic, topic, "--kafka-config", config_file]
            self.processes.start_process(f"{direction}-{index}", command + self.gangway.create_client_arguments())
        name = find_fields(job_text, "name")[0]
        wait_until(lambda: self.fetch_job_status(name)["committed_watermark"] > 0, "the import's first progress")

    def fetch_status(self) -> dict[str, Any]:
        status = super().fetch_status()
        nodes = [{**node, "role": "kafka"} if node["role"] == "log" else node for node in status["nodes"]]
        return {**status, "nodes": nodes + self.gangway.fetch_status()["nodes"]}

    def fetch_job_status(self, name: str) -> dict[str, Any]:
        return self.gangway.fetch_job_status(name)

    def stop_cluster(self) -> None:
        super().stop_cluster()
        self.gangway.stop_cluster()
