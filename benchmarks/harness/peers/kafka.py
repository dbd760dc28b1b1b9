"""Apache Kafka brokers. As by default, they acknowledge without fsync."""

from typing import Any

from .processes import HOST, Processes, is_port_open, wait_until, write_configuration

CLUSTER_ID = "AAAAAAAAAAAAAAAAAAABAQ"
CONTROLLER_PORT_OFFSET = 10
BROKER_JAVA_OPTIONS = ["-Xms2g", "-Xmx2g", "-XX:+UseG1GC", "-XX:MaxGCPauseMillis=10"]


def start_brokers(processes: Processes, broker_count: int, base_port: int) -> str:
    """Returns the bootstrap servers. Topics get up to three replicas."""
    for index in range(broker_count):
        path = processes.directory / f"broker-{index}.properties"
        configuration = build_configuration(index, broker_count, base_port)
        write_configuration(path, {**configuration, "log.dirs": processes.directory / f"kafka-{index}"}, "=")
        processes.run_java("format", "broker", ["kafka.tools.StorageTool", "format", "-t", CLUSTER_ID, "-c", path])
        processes.start_java(f"log-{index}", "broker", ["kafka.Kafka", path], BROKER_JAVA_OPTIONS)
    ports = range(base_port, base_port + broker_count)
    wait_until(lambda: all(map(is_port_open, ports)), "the brokers")
    return ",".join(f"{HOST}:{port}" for port in ports)


def create_topics(processes: Processes, bootstrap_servers: str, topics: list[str], partition_count: int) -> None:
    arguments = ["--bootstrap", bootstrap_servers, "--topics", ",".join(topics), "--partitions", partition_count]
    processes.run_java("topics", "broker", ["dev.gangway.peers.TopicCreator", *arguments])


def build_configuration(index: int, broker_count: int, base_port: int) -> dict[str, Any]:
    replica_count = min(broker_count, 3)
    majority = replica_count // 2 + 1
    controller_port = base_port + CONTROLLER_PORT_OFFSET
    listener = f"PLAINTEXT://{HOST}:{base_port + index}"
    return {
        "process.roles": "broker,controller",
        "node.id": index,
        "controller.quorum.voters": ",".join(f"{node}@{HOST}:{controller_port + node}" for node in range(broker_count)),
        "listeners": f"{listener},CONTROLLER://{HOST}:{controller_port + index}",
        "advertised.listeners": listener,
        "controller.listener.names": "CONTROLLER",
        "num.network.threads": 6,
        "num.io.threads": 8,
        "num.replica.fetchers": 2,
        "socket.send.buffer.bytes": -1,
        "socket.receive.buffer.bytes": -1,
        "replica.socket.receive.buffer.bytes": -1,
        "auto.create.topics.enable": "false",
        "default.replication.factor": replica_count,
        "min.insync.replicas": majority,
        "offsets.topic.replication.factor": replica_count,
        "offsets.topic.num.partitions": 4,
        "transaction.state.log.replication.factor": replica_count,
        "transaction.state.log.min.isr": majority,
        "transaction.state.log.num.partitions": 8,
        "add.partitions.to.txn.retry.backoff.ms": 2,
        "group.coordinator.append.linger.ms": 0,
        "group.initial.rebalance.delay.ms": 1000,
    }
