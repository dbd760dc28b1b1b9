"""The nearest job to the main one in Spark's Real-Time Mode, at least once, in one JVM."""

import argparse
import os
import time

from .flink import JAVA_OPTIONS
from .processes import HOST, Processes, wait_until, write_configuration
from .settings import PeerSettings

DRIVER_PORT_OFFSET = 20
TASK_START_S = 10


def start_spark(processes: Processes, options: argparse.Namespace, settings: PeerSettings, bootstrap_servers: str) -> None:
    if options.workers != 1:
        raise ValueError(f"Spark runs in local mode, which requires --workers=1, not {options.workers}")
    log_configuration = processes.directory / "log4j2.properties"
    write_configuration(log_configuration, {"rootLogger": "warn, console", "appender.console.type": "Console", "appender.console.name": "console"}, "=")
    properties = {
        # All three stages run at once.
        "spark.master": f"local[{options.partitions + 2 * options.parallelism}]",
        "spark.driver.host": HOST, "spark.driver.bindAddress": HOST, "spark.driver.port": options.base_port + DRIVER_PORT_OFFSET,
        "spark.ui.enabled": "false",
        "spark.sql.shuffle.partitions": options.parallelism,
        "spark.sql.streaming.stateStore.providerClass": "org.apache.spark.sql.execution.streaming.state.RocksDBStateStoreProvider",
        "spark.sql.streaming.stateStore.rocksdb.changelogCheckpointing.enabled": "true",
        "spark.sql.streaming.stateStore.rocksdb.trackTotalNumberOfRows": "false",
        "spark.sql.streaming.stateStore.rocksdb.blockCacheSizeMB": 512,
        "spark.sql.streaming.checkpoint.fileChecksum.enabled": "false",
        "log4j2.configurationFile": log_configuration,
    }
    # Spark would otherwise listen on the address of the host name.
    os.environ["SPARK_LOCAL_IP"] = HOST
    java_options = [*settings.create_worker_java_options(1), *JAVA_OPTIONS, *(f"-D{name}={value}" for name, value in properties.items())]
    arguments = [
        "dev.gangway.peers.SparkJob", "--bootstrap", bootstrap_servers, "--checkpoint-dir", processes.directory / "checkpoints",
        "--batch-ms", settings.interval_ms,
    ]
    processes.start_java("worker-0", "spark-job", arguments, java_options)
    wait_until(lambda: "RUNNING" in processes.get_log_path("worker-0").read_text().splitlines(), "the Spark query to run")
    # Spark reports nothing between the start of a batch and its end.
    time.sleep(TASK_START_S)
