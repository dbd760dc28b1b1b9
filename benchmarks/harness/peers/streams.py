"""The main job on Kafka Streams, exactly once."""

import argparse
import re

from .processes import Processes, wait_until
from .settings import PeerSettings


def start_streams(processes: Processes, options: argparse.Namespace, settings: PeerSettings, bootstrap_servers: str) -> None:
    def is_running(name: str) -> bool:
        return re.findall(r"^[A-Z_]+$", processes.get_log_path(name).read_text(), re.MULTILINE)[-1:] == ["RUNNING"]

    names = [f"worker-{index}" for index in range(options.workers)]
    for name in names:
        arguments = [
            "dev.gangway.peers.StreamsJob", "--bootstrap", bootstrap_servers, "--state", settings.state,
            "--state-dir", processes.directory / name, "--partitions", options.partitions,
            "--threads", max(options.parallelism // options.workers, 1), "--commit-interval-ms", settings.interval_ms,
            "--watermark-interval-ms", settings.flush_ms,
        ]
        processes.start_java(name, "streams-job", arguments, settings.create_worker_java_options(options.workers))
    wait_until(lambda: all(map(is_running, names)), "every Kafka Streams instance to be RUNNING")
