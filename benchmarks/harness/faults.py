"""Kills, pauses, slows, cuts off or drains nodes of the benchmark's own cluster at scheduled times."""

import argparse
import os
import random
import re
import signal
import sys
import threading
import time
from collections import Counter
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Optional

from .cluster import Cluster
from .critical_path import Pause
from .firewall import drop_packets, list_connection_rules, list_cut_rules

FAULT_SYNTAX = (
    "ACTION:TARGET@SECOND[+DURATION]; repeatable. ACTION is kill, pause, slow, jitter, cut, stall, drain, remove, suspend or restart. "
    "TARGET is worker, all-workers, log-leader, all-logs, coordinator-leader, load, zone (a third of each role, with the active coordinator), "
    "or node ids separated by commas; that of suspend is job, and that of the rolling restart is cluster. "
    "cut isolates a worker, or drops the workers' packets to a log node; stall drops those of one connection between its targets at a time. "
    "Both need root and nftables. "
    "After DURATION seconds the nodes restart, resume or are undrained; slow, jitter, cut, stall and suspend need it"
)
# A status command takes time, so targets are chosen ahead of the fault.
SELECTION_LEAD_S = 4
# A slow node alternates between these, so it misses no heartbeat timeout.
SLOW_PAUSE_S = 0.25
SLOW_RUN_S = 0.03
# Jitter stops one of the targets at a time, for a random duration and after a random interval.
JITTER_PAUSE_RANGE_S = (0.02, 0.2)
JITTER_INTERVAL_RANGE_S = (1, 3)
# A stall drops one connection's packets for this long, after the same interval. TCP retransmits after 200 and 600 ms.
STALL_S = 0.35
# As with `cluster start --zones 3`, node i of each role is in zone i modulo this count.
ZONE_COUNT = 3


@dataclass(frozen=True)
class Fault:
    action: str
    target: str
    start_s: float
    duration_s: Optional[float]


def parse_fault(text: str) -> Fault:
    match = re.fullmatch(r"(kill|pause|slow|jitter|cut|stall|drain|remove|suspend|restart):([\w,-]+)@(\d+(?:\.\d+)?)(?:\+(\d+(?:\.\d+)?))?", text)
    if not match or (match[1] in ("slow", "jitter", "cut", "stall", "suspend") and not match[4]):
        raise argparse.ArgumentTypeError(f"'{text}' is not {FAULT_SYNTAX}")
    return Fault(match[1], match[2], float(match[3]), float(match[4]) if match[4] else None)


def find_zone(node: dict[str, Any]) -> int:
    return int(node["id"].rpartition("-")[2]) % ZONE_COUNT


@dataclass(frozen=True)
class FaultInjector:
    cluster: Cluster
    job_name: str
    faults_file: Path
    load_start_s: float
    cancellation: threading.Event
    load_pid: int
    pauses: list[Pause]

    def inject_fault(self, fault: Fault) -> None:
        start_s = self.load_start_s + fault.start_s
        if fault.action == "suspend":
            self.suspend_job(start_s, fault.duration_s or 0)
            return
        if fault.action == "restart":
            self.restart_cluster(start_s)
            return
        if not self.wait_until(start_s - SELECTION_LEAD_S):
            return
        nodes = self.select_nodes(fault.target)
        label = nodes[0]["id"] if len(nodes) == 1 else fault.target
        cut_rules = list_cut_rules(nodes, self.cluster.fetch_status()["nodes"]) if fault.action == "cut" else []
        if not self.wait_until(start_s):
            return
        if fault.action == "cut":
            with drop_packets(cut_rules):
                self.record_event(f"cut {label}")
                self.wait_until(start_s + (fault.duration_s or 0))
            self.record_event(f"heal {label}")
        elif fault.action == "slow":
            self.slow_nodes(nodes, label, start_s + (fault.duration_s or 0))
        elif fault.action == "jitter":
            self.jitter_nodes(nodes, label, start_s + (fault.duration_s or 0))
        elif fault.action == "stall":
            self.stall_connections(nodes, label, start_s + (fault.duration_s or 0))
        elif fault.action in ("drain", "remove"):
            self.drain_nodes(nodes, label, fault)
        else:
            self.stop_nodes(nodes, label, fault)

    def suspend_job(self, start_s: float, duration_s: float) -> None:
        for command, time_s in [("suspend", start_s), ("resume", start_s + duration_s)]:
            if self.wait_until(time_s):
                self.record_event(f"{command} job")
                self.cluster.run_command("job", command, self.job_name)

    def restart_cluster(self, start_s: float) -> None:
        if self.wait_until(start_s):
            self.record_event("rolling restart")
            self.cluster.run_command("cluster", "restart")
            self.record_event("all nodes restarted")

    def slow_nodes(self, nodes: list[dict[str, Any]], label: str, end_s: float) -> None:
        self.record_event(f"slow {label}")
        while self.wait_until(time.time() + SLOW_RUN_S) and time.time() < end_s:
            self.pause_briefly(nodes, SLOW_PAUSE_S)

    def jitter_nodes(self, nodes: list[dict[str, Any]], label: str, end_s: float) -> None:
        self.record_event(f"jitter {label}")
        generator = random.Random(label)
        while self.wait_until(time.time() + generator.uniform(*JITTER_INTERVAL_RANGE_S)) and time.time() < end_s:
            self.pause_briefly([generator.choice(nodes)], generator.uniform(*JITTER_PAUSE_RANGE_S))

    def stall_connections(self, nodes: list[dict[str, Any]], label: str, end_s: float) -> None:
        rules_by_connection = list_connection_rules(nodes)
        if not rules_by_connection:
            raise ValueError(f"the nodes of the fault target '{label}' have no connection to each other")
        self.record_event(f"stall {label}")
        generator = random.Random(label)
        while self.wait_until(time.time() + generator.uniform(*JITTER_INTERVAL_RANGE_S)) and time.time() < end_s:
            with drop_packets(generator.choice(rules_by_connection)):
                time.sleep(STALL_S)

    def pause_briefly(self, nodes: list[dict[str, Any]], duration_s: float) -> None:
        start_ms = 1000 * time.time()
        for node in nodes:
            os.kill(node["pid"], signal.SIGSTOP)
        time.sleep(duration_s)
        for node in nodes:
            os.kill(node["pid"], signal.SIGCONT)
            self.pauses.append(Pause(node["id"], "stop", start_ms, 1000 * time.time()))

    def drain_nodes(self, nodes: list[dict[str, Any]], label: str, fault: Fault) -> None:
        self.record_event(f"{fault.action} {label}")
        for node in nodes:
            print(self.cluster.run_command("node", fault.action, node["id"]).strip(), file=sys.stderr)
        if fault.duration_s is not None and self.wait_until(time.time() + fault.duration_s):
            self.record_event(f"undrain {label}")
            for node in nodes:
                self.cluster.run_command("node", "undrain", node["id"])

    def stop_nodes(self, nodes: list[dict[str, Any]], label: str, fault: Fault) -> None:
        self.signal_nodes(nodes, signal.SIGKILL if fault.action == "kill" else signal.SIGSTOP, f"{fault.action} {label}")
        if fault.duration_s is None or not self.wait_until(time.time() + fault.duration_s):
            return
        if fault.action == "pause":
            self.signal_nodes(nodes, signal.SIGCONT, f"resume {label}")
        else:
            self.record_event(f"restart {label}")
            self.cluster.run_command("cluster", *(["start-node", label] if len(nodes) == 1 else ["start"]))
            if len(nodes) > 1:
                self.record_event(f"registered {label}")

    def select_nodes(self, target: str) -> list[dict[str, Any]]:
        status = self.cluster.fetch_status()
        nodes = [node for node in status["nodes"] if node["pid"]]
        if target == "worker":
            group = self.cluster.fetch_job_status(self.job_name)["workers"]
            selected = [node for node in nodes if node["id"] in group][:1]
        elif target in ("all-workers", "all-logs"):
            selected = [node for node in nodes if target == f"all-{node['role']}s"]
        elif target == "load":
            selected = [{"id": "load", "pid": self.load_pid}]
        elif target == "coordinator-leader":
            selected = [node for node in nodes if node["role"] == "coordinator" and node["leader"]]
        elif target == "zone":
            zones = {find_zone(node) for node in nodes if node["role"] == "coordinator" and node["leader"]}
            selected = [node for node in nodes if find_zone(node) in zones]
        elif target == "log-leader":
            shard_counts = Counter(shard["leader"] for shard in status["shards"])
            selected = [max((node for node in nodes if node["role"] == "log"), key=lambda n: shard_counts[n["id"]])]
        else:
            selected = [node for node in nodes if node["id"] in target.split(",")]
        if not selected:
            raise ValueError(f"no running node matches the fault target '{target}'")
        return selected

    def signal_nodes(self, nodes: list[dict[str, Any]], signal_number: int, label: str) -> None:
        self.record_event(label)
        for node in nodes:
            os.kill(node["pid"], signal_number)

    def record_event(self, label: str) -> None:
        with self.faults_file.open("a") as file:
            file.write(f"{round(time.time() * 1000)} {label}\n")
        print(f"second {time.time() - self.load_start_s:.1f}: {label}", file=sys.stderr)

    def wait_until(self, time_s: float) -> bool:
        """Returns False if the run was cancelled first."""
        return not self.cancellation.wait(time_s - time.time())
