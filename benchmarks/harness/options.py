"""The command line of benchmarks/run."""

import argparse
import math
import shlex
from pathlib import Path

from .engines import BRIDGED_GANGWAY, ENGINES, GANGWAY
from .faults import FAULT_SYNTAX, parse_fault

REPOSITORY = Path(__file__).resolve().parents[2]
STAGE_COUNT = 4
PEER_DRAIN_S = 8


def configure_peer(parser: argparse.ArgumentParser, options: argparse.Namespace) -> None:
    if options.format != "avro" or options.string_ids or options.string_cards or options.retention or options.max_out_of_orderness:
        parser.error(f"--engine={options.engine} runs only the unchanged example job")
    if options.trace:
        parser.error(f"--engine={options.engine} does not support --trace")
    if options.replicas > 1:
        parser.error(f"--engine={options.engine} does not support --replicas={options.replicas}")
    if any((fault.action, fault.target, fault.duration_s) != ("kill", "worker", None) for fault in options.fault):
        parser.error(f"--engine={options.engine} supports only --fault=kill:worker@SECOND")
    options.recount = "none"
    options.drain = options.drain or PEER_DRAIN_S


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="benchmarks/run",
        description="Runs the main job under load on a temporary local cluster, and verifies every row.",
        epilog="Example: benchmarks/run --rate 1000000 --seconds 60 --fault kill:worker@30",
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    load = parser.add_argument_group("load")
    load.add_argument("--rate", type=int, default=500_000, help="events per second")
    load.add_argument("--seconds", type=int, default=90, help="duration of the load")
    load.add_argument("--warm-up", type=int, default=10, help="first seconds, excluded from latency and CPU")
    load.add_argument("--ramp", type=int, default=0, help="first seconds, in which the rate is a quarter of --rate")
    load.add_argument("--drain", type=int, help="ends the latency measurement this many seconds after the load")
    load.add_argument("--partitions", type=int, default=150, help="partitions of the input topic")
    load.add_argument("--format", choices=["avro", "json"], default="avro", help="format of the events")
    load.add_argument("--string-ids", action="store_true", help="event ids are 36-character strings")
    load.add_argument("--string-cards", action="store_true", help="card ids are strings")
    load.add_argument("--fault", type=parse_fault, action="append", default=[], help=FAULT_SYNTAX)

    job = parser.add_argument_group("job")
    job.add_argument("--job", type=Path, default=REPOSITORY / "examples/card-velocity.yaml", help="job file to vary")
    job.add_argument("--parallelism", type=int, help="tasks per stage; by default the workers of one copy")
    job.add_argument("--replicas", type=int, choices=[1, 2], default=1, help="copies of the task group")
    job.add_argument("--max-parallelism", type=int, help="key groups")
    job.add_argument("--max-out-of-orderness", help="replaces the job's value; 'default' removes the field")
    job.add_argument("--append-time", action="store_true", help="removes event_time; the latency of unique rows is then that from their scheduled send")
    job.add_argument("--retention", help="deduplication retention, such as 30s")
    job.add_argument("--topic-retention", help="retention of the input and output topics, such as 30s")

    cluster = parser.add_argument_group("cluster")
    cluster.add_argument("--engine", choices=ENGINES, default=GANGWAY, help="all but the first read and write Apache Kafka, with no recount")
    cluster.add_argument("--peer-interval-ms", type=int, help="replaces a peer's checkpoint or commit interval")
    cluster.add_argument("--workers", type=int, default=8, help="worker processes")
    cluster.add_argument("--slots", type=int, help="slots per worker; by default enough to lose one worker")
    cluster.add_argument("--separate-hosts", action="store_true", help="gives each worker its own loopback address, until a fault restarts it")
    cluster.add_argument("--log-nodes", type=int, default=3, help="log node processes")
    cluster.add_argument("--coordinators", type=int, default=3, help="coordinator processes")
    cluster.add_argument("--base-port", type=int, default=19000, help="first of 1,000 ports")
    cluster.add_argument("--checkout", type=Path, default=REPOSITORY, help="checkout or release of the engine")
    cluster.add_argument("--data-parent", type=Path, help="directory in which the cluster's directory is created")
    cluster.add_argument("--engine-cores", help="CPU list for the nodes, such as 0-15")

    tools = parser.add_argument_group("tools")
    tools.add_argument("--tool-cores", help="CPU list for the load generator and the verifier")
    tools.add_argument(
        "--recount", choices=["live", "deferred", "none"], default="live",
        help="when to recount; deferred keeps its CPU out of the measurement, but needs the whole log on disk",
    )
    tools.add_argument("--lookups", action="store_true", help="the live recount also looks up keys, and compares the answers")
    tools.add_argument("--recount-heap", help="heap of the recount, such as 32g")
    for name, command in [("cluster", "cluster start"), ("load", "load"), ("verify", "verify")]:
        tools.add_argument(
            f"--{name}-options", type=shlex.split, action="extend", default=[], metavar="'OPTIONS'",
            help=f"passed to 'gangway {command}'; write --{name}-options='--name value'",
        )
    tools.add_argument("--trace", action="store_true", help="attributes the latency of the median and the slowest barriers to steps, nodes and pauses")
    tools.add_argument("--output", type=Path, help="directory that receives summary.json, all reports and node logs")

    options = parser.parse_args()
    workers_per_copy = max(options.workers // options.replicas, 1)
    options.parallelism = options.parallelism or workers_per_copy
    options.slots = options.slots or math.ceil(STAGE_COUNT * options.parallelism / max(workers_per_copy - 1, 1))
    options.source_mode = "bridged" if options.engine == BRIDGED_GANGWAY else None
    if options.engine != GANGWAY:
        configure_peer(parser, options)
    if options.separate_hosts and options.engine != GANGWAY:
        parser.error(f"--separate-hosts requires --engine={GANGWAY}")
    if options.append_time:
        if options.engine != GANGWAY or options.recount != "none":
            parser.error(f"--append-time requires --engine={GANGWAY} and --recount=none")
        options.load_options += ["--disorder", "0ms"]
    if options.ramp > options.warm_up:
        parser.error(f"--ramp={options.ramp} must not exceed --warm-up={options.warm_up}")
    if options.warm_up >= options.seconds:
        parser.error(f"--warm-up={options.warm_up} must be below --seconds={options.seconds}")
    if any(fault.start_s >= options.seconds for fault in options.fault):
        parser.error(f"every --fault must start before --seconds={options.seconds}")
    if options.topic_retention and options.recount == "deferred":
        parser.error("--topic-retention would delete records before --recount=deferred reads them")
    return options
