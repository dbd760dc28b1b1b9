"""The main job on Hazelcast Jet, exactly once or at least once."""

import argparse
import json
from typing import Any

from .processes import HOST, Processes, wait_until
from .settings import PeerSettings

MEMBER_PORT_OFFSET = 20
# Hazelcast needs these for its best performance on a modular JDK.
JAVA_OPTIONS = ["--add-modules=java.se", "--add-exports=java.base/jdk.internal.ref=ALL-UNNAMED"] + [
    f"--add-opens={package}=ALL-UNNAMED"
    for package in "java.base/java.lang java.base/sun.nio.ch java.management/sun.management "
    "jdk.management/com.sun.management.internal".split()
]


def start_jet(processes: Processes, options: argparse.Namespace, settings: PeerSettings, bootstrap_servers: str) -> None:
    """Members start in turn, and the last one submits the job."""
    if options.parallelism % options.workers:
        raise ValueError(f"--parallelism={options.parallelism} must be a multiple of --workers={options.workers} for Jet")
    path = processes.directory / "hazelcast.yaml"
    path.write_text(json.dumps({"hazelcast": build_configuration(options)}))
    java_options = [*settings.create_worker_java_options(options.workers), *JAVA_OPTIONS, f"-Dhazelcast.config={path}"]
    for index in range(options.workers):
        name, is_last = f"worker-{index}", index == options.workers - 1
        arguments = [
            "dev.gangway.peers.JetMember", "--bootstrap", bootstrap_servers, "--guarantee", settings.guarantee,
            "--snapshot-interval-ms", settings.interval_ms, "--watermark-interval-ms", settings.flush_ms, "--submit", int(is_last),
            "--partitions", options.parallelism, "--changelog", int(settings.state == "changelog"), "--linger-ms", max(2, settings.flush_ms),
            "--kafka-threads", min(2, options.parallelism // options.workers),
        ]
        processes.start_java(name, "jet-job", arguments, java_options)
        status = "RUNNING" if is_last else "STARTED"
        wait_until(lambda: status in processes.get_log_path(name).read_text().splitlines(), f"{name} to be {status}")


def build_configuration(options: argparse.Namespace) -> dict[str, Any]:
    port = options.base_port + MEMBER_PORT_OFFSET
    return {
        "network": {
            "port": {"port": port, "auto-increment": True},
            "interfaces": {"enabled": True, "interfaces": [HOST]},
            "join": {
                "auto-detection": {"enabled": False},
                "multicast": {"enabled": False},
                "tcp-ip": {"enabled": True, "member-list": [f"{HOST}:{port}"]},
            },
        },
        "metrics": {"enabled": False},
        "serialization": {"allow-unsafe": True, "use-native-byte-order": True},
        "jet": {
            "enabled": True,
            "cooperative-thread-count": options.parallelism // options.workers,
            "flow-control-period": 10,
            "edge-defaults": {"queue-size": 4096, "receive-window-multiplier": 30},
        },
        "properties": {
            "hazelcast.phone.home.enabled": False,
            "hazelcast.socket.bind.any": False,
            "hazelcast.logging.type": "slf4j",
            "hazelcast.wait.seconds.before.join": 0,
            # Each partition costs a map operation per vertex and snapshot.
            "hazelcast.partition.count": 6 * options.parallelism,
            # The default pool sizes assume one member per machine.
            "hazelcast.operation.thread.count": 2, "hazelcast.operation.generic.thread.count": 2,
            "hazelcast.io.thread.count": min(3, options.parallelism // options.workers),
            "hazelcast.socket.receive.buffer.size": 1024, "hazelcast.socket.send.buffer.size": 1024,
            "hazelcast.jet.idle.cooperative.max.microseconds": 200,
            "hazelcast.jet.idle.noncooperative.max.microseconds": 200,
        },
    }
