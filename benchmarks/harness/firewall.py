"""Drops packets between the nodes of a local cluster. They share one address, so the rules name their ports."""

import os
import re
import subprocess
import sys
from collections import defaultdict
from contextlib import contextmanager
from typing import Any, Iterable, Iterator

NAMESPACE_VARIABLE = "GANGWAY_BENCHMARK_IN_NAMESPACE"


def enter_network_namespace() -> None:
    """Starts this program again in network and mount namespaces of its own, so that no rule or mount affects another program."""
    if NAMESPACE_VARIABLE not in os.environ:
        os.execvpe("unshare", ["unshare", "--net", "--mount", sys.executable, *sys.argv], {**os.environ, NAMESPACE_VARIABLE: "1"})
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def read_ports_by_pid() -> dict[int, set[int]]:
    """The local ports of each process's listening and connected TCP sockets."""
    ports_by_pid = defaultdict(set)
    for line in subprocess.run(["ss", "-Htanp"], capture_output=True, text=True, check=True).stdout.splitlines():
        for pid in re.findall(r"pid=(\d+)", line):
            ports_by_pid[int(pid)].add(int(line.split()[3].rpartition(":")[2]))
    return ports_by_pid


def get_port(node: dict[str, Any]) -> int:
    return int(node["address"].rpartition(":")[2])


def format_set(ports: Iterable[int]) -> str:
    return "{" + ",".join(map(str, sorted(ports))) + "}"


def list_cut_rules(targets: list[dict[str, Any]], nodes: list[dict[str, Any]]) -> list[str]:
    """A new connection has an unknown source port, so the rules also block those of other nodes to the same port."""
    ports_by_pid = read_ports_by_pid()
    rules = []
    for target in targets:
        if target["role"] == "log":
            peer_ports = {port for node in nodes if node["role"] == "log" for port in ports_by_pid[node["pid"]]}
            rules.append(f"tcp dport {get_port(target) + 1} tcp sport != {format_set(peer_ports)}")
        elif target["role"] == "worker":
            ports = format_set(ports_by_pid[target["pid"]])
            control_ports = format_set(get_port(node) + 1 for node in nodes if node["role"] == "coordinator")
            rules += [f"tcp dport {ports}", f"tcp sport {ports}", f"tcp dport {control_ports} tcp flags == syn"]
        else:
            raise ValueError(f"cut needs workers or log nodes, but {target['id']} is a {target['role']}")
    return rules


def list_connection_rules(nodes: list[dict[str, Any]]) -> list[list[str]]:
    """For each open connection between two of the nodes, the rules that match its two directions."""
    pids = {str(node["pid"]) for node in nodes}
    lines = subprocess.run(["ss", "-Htnp"], capture_output=True, text=True, check=True).stdout.splitlines()
    port_pairs = {
        tuple(int(address.rpartition(":")[2]) for address in line.split()[3:5])
        for line in lines if pids.intersection(re.findall(r"pid=(\d+)", line))
    }
    return [
        [f"tcp sport {low} tcp dport {high}", f"tcp sport {high} tcp dport {low}"]
        for low, high in sorted(port_pairs) if low < high and (high, low) in port_pairs
    ]


@contextmanager
def drop_packets(rules: list[str]) -> Iterator[None]:
    chain = "type filter hook input priority 0;" + "".join(f" {rule} drop;" for rule in rules)
    subprocess.run(["nft", "-f", "-"], input=f"table inet faults {{ chain input {{ {chain} }}; }}\n", text=True, check=True)
    try:
        yield
    finally:
        subprocess.run(["nft", "delete table inet faults"], check=True)
