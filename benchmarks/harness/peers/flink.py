"""The main job on a standalone Flink cluster, exactly once."""

import argparse
import json
import math
import re
from http.client import HTTPConnection
from pathlib import Path
from typing import Any

from .processes import HOST, Processes, wait_until, write_configuration
from .settings import PeerSettings

REST_PORT_OFFSET = 20
JAVA_OPTIONS = [
    f"--add-opens=java.base/{package}=ALL-UNNAMED"
    for package in "java.lang java.lang.reflect java.net java.io java.nio sun.nio.ch java.text java.time java.util "
    "java.util.concurrent java.util.concurrent.atomic java.util.concurrent.locks".split()
] + [  # these loggers warn on every checkpoint
    f"-Dorg.slf4j.simpleLogger.log.org.apache.flink.{logger}=error"
    for logger in ("metrics.MetricGroup", "connector.kafka.source.reader.KafkaSourceReader")
]


def start_flink(processes: Processes, options: argparse.Namespace, settings: PeerSettings, bootstrap_servers: str) -> None:
    def fetch_resource(path: str) -> dict[str, Any]:
        connection = HTTPConnection(HOST, options.base_port + REST_PORT_OFFSET, timeout=5)
        connection.request("GET", path)
        return json.load(connection.getresponse())

    directory = processes.directory / "flink"
    write_configuration(directory / "config.yaml", build_configuration(processes.directory, options, settings), ": ")
    arguments = ["org.apache.flink.runtime.entrypoint.StandaloneSessionClusterEntrypoint", "--configDir", directory]
    processes.start_java("coordinator-0", "flink-job", arguments, ["-Xms2g", "-Xmx2g", "-XX:MaxGCPauseMillis=10", *JAVA_OPTIONS])
    arguments = ["org.apache.flink.runtime.taskexecutor.TaskManagerRunner", "--configDir", directory]
    for index in range(options.workers):
        java_options = settings.create_worker_java_options(options.workers) + JAVA_OPTIONS
        processes.start_java(f"worker-{index}", "flink-job", arguments, java_options)
    wait_until(lambda: fetch_resource("/overview").get("taskmanagers") == options.workers, "the TaskManagers")
    arguments = ["dev.gangway.peers.FlinkJob", "--bootstrap", bootstrap_servers, "--config-dir", directory]
    job_id = re.findall(r"^[0-9a-f]{32}$", processes.run_java("submit", "flink-job", arguments, JAVA_OPTIONS), re.MULTILINE)[0]
    wait_until(lambda: fetch_resource(f"/jobs/{job_id}/checkpoints").get("counts", {}).get("completed"), "a checkpoint")


def build_configuration(directory: Path, options: argparse.Namespace, settings: PeerSettings) -> dict[str, Any]:
    port = options.base_port + REST_PORT_OFFSET
    values: dict[str, Any] = {
        "execution.target": "remote",
        "cluster.registration.error-delay": "500ms",
        "jobmanager.rpc.address": HOST, "jobmanager.bind-host": HOST, "jobmanager.rpc.port": port + 1,
        "rest.address": HOST, "rest.bind-address": HOST, "rest.port": port, "blob.server.port": port + 2,
        "taskmanager.host": HOST, "taskmanager.bind-host": HOST,
        "taskmanager.rpc.port": f"{port + 100}-{port + 119}", "taskmanager.data.bind-port": f"{port + 120}-{port + 139}",
        "metrics.internal.query-service.port": f"{port + 140}-{port + 159}", "metrics.fetcher.update-interval": "1s",
        "taskmanager.numberOfTaskSlots": math.ceil(options.parallelism / max(options.workers - 1, 1)),
        "taskmanager.load-balance.mode": "SLOTS",
        "taskmanager.cpu.cores": 4,
        "taskmanager.memory.task.heap.size": f"{settings.heap_gib * 1024 // options.workers - 128}m",
        "taskmanager.memory.task.off-heap.size": "256m",
        "taskmanager.memory.framework.heap.size": "128m", "taskmanager.memory.framework.off-heap.size": "128m",
        "taskmanager.memory.network.min": "256m", "taskmanager.memory.network.max": "256m",
        "taskmanager.memory.managed.size": "128m", "taskmanager.memory.jvm-metaspace.size": "256m",
        "taskmanager.memory.jvm-overhead.min": "1g", "taskmanager.memory.jvm-overhead.max": "1g",
        "parallelism.default": options.parallelism,
        "pipeline.max-parallelism": options.parallelism * 4,
        "pipeline.object-reuse": "true",
        "pipeline.generic-types": "false",
        "pipeline.auto-watermark-interval": f"{settings.flush_ms}ms",
        "execution.buffer-timeout.interval": f"{settings.flush_ms}ms",
        "execution.checkpointing.interval": f"{settings.interval_ms}ms",
        "execution.checkpointing.mode": "EXACTLY_ONCE",
        "execution.checkpointing.dir": (directory / "checkpoints").as_uri(),
        "execution.checkpointing.write-buffer-size": 65536,
        "state.backend.type": "hashmap",
    }
    if settings.state == "rocksdb":
        values.update({
            "state.backend.type": "rocksdb",
            "execution.checkpointing.incremental": "true",
            "state.backend.rocksdb.timer-service.factory": "HEAP",
            "state.backend.rocksdb.memory.managed": "false",
            "state.backend.rocksdb.block.cache-size": f"{16384 // (3 * options.parallelism)}m",
            "state.backend.rocksdb.use-bloom-filter": "true",
            "state.backend.rocksdb.compression.per.level": "NO_COMPRESSION",
            "state.backend.rocksdb.thread.num": 4,
        })
    if settings.materialization_s:
        values.update({
            "state.changelog.enabled": "true",
            "state.changelog.storage": "filesystem",
            "state.changelog.dstl.dfs.base-path": (directory / "changelog").as_uri(),
            "state.changelog.dstl.dfs.batch.persist-delay": "2ms",
            "state.changelog.dstl.dfs.upload.timeout": "10s",
            "state.changelog.dstl.dfs.upload.buffer-size": "64kb",
            "state.changelog.periodic-materialize.interval": f"{settings.materialization_s}s",
        })
    if options.fault:
        values.update({
            "heartbeat.interval": "200ms", "heartbeat.timeout": "2s", "heartbeat.rpc-failure-threshold": 1,
            "restart-strategy.type": "fixed-delay",
            "restart-strategy.fixed-delay.attempts": 1000, "restart-strategy.fixed-delay.delay": "100ms",
            "execution.state-recovery.from-local": "true" if settings.state == "rocksdb" else "false",
        })
    return values
