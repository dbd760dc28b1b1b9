"""Selects the engine of a run."""

import argparse
from pathlib import Path

from .bridged_cluster import BridgedCluster
from .cluster import Cluster
from .peers.peer_cluster import PeerCluster
from .peers.settings import PEER_SETTINGS

GANGWAY = "gangway"
BRIDGED_GANGWAY = "gangway-bridged"
ENGINES = [GANGWAY, BRIDGED_GANGWAY, *PEER_SETTINGS]


def create_cluster(options: argparse.Namespace, directory: Path) -> Cluster | PeerCluster:
    if options.engine == GANGWAY:
        return Cluster(options.checkout / "bin/gangway", directory, options.engine_cores)
    if options.engine == BRIDGED_GANGWAY:
        return BridgedCluster(directory, options)
    return PeerCluster(directory, options)
