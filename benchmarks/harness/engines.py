"""Selects the engine of a run."""

import argparse
from pathlib import Path

from .cluster import Cluster
from .peers.peer_cluster import PeerCluster
from .peers.settings import PEER_SETTINGS

GANGWAY = "gangway"
ENGINES = [GANGWAY, *PEER_SETTINGS]


def create_cluster(options: argparse.Namespace, directory: Path) -> Cluster | PeerCluster:
    if options.engine == GANGWAY:
        return Cluster(options.checkout / "bin/gangway", directory, options.engine_cores)
    return PeerCluster(directory, options)
