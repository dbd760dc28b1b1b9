"""Updates `having` and then `where` of one stage under load. A Kafka consumer of each count topic times the rows."""

import argparse
import json
import subprocess
import tempfile
import threading
import time
from itertools import pairwise
from pathlib import Path

from .cluster import LAUNCHER, Cluster

JOB_NAME = "alerts"
CHANGED_TOPIC = "card-alerts"
OTHER_TOPIC = "merchant-alerts"
SCHEMA = LAUNCHER.parents[1] / "examples/authorization.avsc"
# With a threshold of the rate divided by this, about the hundred busiest cards have rows.
RATE_PER_CARD_THRESHOLD = 5000
OBSERVATION_S = 3
JOB_TEXT = """\
name: {name}
parallelism: {parallelism}
source: {{topic: authorizations, schema: {schema}, event_time: event_time, max_out_of_orderness: 50ms}}
deduplicate: {{key: event_id, retention: 5m, output: unique-authorizations}}
windows:
  - {{key: card_id, sizes: [10s, 60s], slide: 1ms, where: amount_cents >= {amount}, having: count_10s > {cards}, output: {changed}}}
  - {{key: merchant_id, sizes: [10s, 60s], slide: 10ms, having: count_10s > {rate}, output: {other}}}
"""


class Consumer:
    """Keeps the time of arrival and the window end of each row."""

    def __init__(self, cluster: Cluster, topic: str) -> None:
        self.rows: list[tuple[float, int]] = []
        command = [cluster.launcher, "topic", "consume", topic, "--follow", "--dir", cluster.directory]
        self.process = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
        threading.Thread(target=self.read_rows, daemon=True).start()

    def read_rows(self) -> None:
        for line in self.process.stdout or ():
            self.rows.append((time.time(), json.loads(line)["window_end"]))

    def find_first_arrival(self, after_window_end: int) -> float | None:
        return next((arrival for arrival, window_end in self.rows if window_end > after_window_end), None)

    def measure_stall_ms(self, start: float, end: float) -> float:
        """The longest time without a row."""
        arrivals = [start, *(arrival for arrival, _ in self.rows if start < arrival < end), end]
        return 1000 * max(later - earlier for earlier, later in pairwise(arrivals))


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rate", type=int, default=200_000, help="events per second")
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--seconds", type=int, default=75, help="duration of the load")
    parser.add_argument("--warm-up", type=int, default=25, help="seconds of load before the first update")
    parser.add_argument("--base-port", type=int, default=14000)
    parser.add_argument("--data-parent", type=Path, help="where the cluster's temporary directory is created")
    parser.add_argument("--no-recount", action="store_true")
    return parser.parse_args()


def write_job(file: Path, options: argparse.Namespace, extra_count: int, amount: int) -> None:
    cards = options.rate // RATE_PER_CARD_THRESHOLD + extra_count
    text = JOB_TEXT.format(
        name=JOB_NAME, parallelism=options.workers, schema=SCHEMA, rate=options.rate,
        amount=amount, cards=cards, changed=CHANGED_TOPIC, other=OTHER_TOPIC,
    )
    file.write_text(text, encoding="utf-8")


def time_update(cluster: Cluster, file: Path, label: str, consumers: list[Consumer], load: subprocess.Popen[bytes]) -> None:
    """Times are from the start of the command, so they include the start of its JVM."""
    start = time.time()
    cluster.run_command("job", "update", file)
    command_ms = 1000 * (time.time() - start)
    time.sleep(OBSERVATION_S)
    history = cluster.fetch_job_status(JOB_NAME)["history"]
    switch_ms = history["rows_after_ms"][CHANGED_TOPIC]
    while load.poll() is None and cluster.fetch_job_status(JOB_NAME)["coverage"]:
        time.sleep(1)
    end = time.time()
    first_arrival = consumers[0].find_first_arrival(switch_ms)
    first_row = "none" if first_arrival is None else f"{1000 * (first_arrival - start):.0f}"
    stalls = "/".join(f"{consumer.measure_stall_ms(start, end):.0f}" for consumer in consumers)
    print(f"{label}: command {command_ms:.0f}, switch {switch_ms - 1000 * start:.0f}, first row {first_row}, stall {stalls}", flush=True)


def run_updates(cluster: Cluster, file: Path, options: argparse.Namespace) -> None:
    consumers = [Consumer(cluster, topic) for topic in (CHANGED_TOPIC, OTHER_TOPIC)]
    command = [cluster.launcher, "load", "--dir", cluster.directory, f"--rate={options.rate}", f"--duration={options.seconds}s"]
    load = subprocess.Popen([*command, "--report", file.with_name("load.json")], stdout=subprocess.DEVNULL)
    try:
        time.sleep(options.warm_up)
        end = time.time()
        stalls = "/".join(f"{consumer.measure_stall_ms(end - OBSERVATION_S, end):.0f}" for consumer in consumers)
        print(f"ms; stall of the changed/other topic, before: {stalls}")
        for label, extra_count, amount in (("having", 2, 0), ("having", 1, 0), ("having", 0, 0), ("where", 0, 100)):
            write_job(file, options, extra_count, amount)
            time_update(cluster, file, label, consumers, load)
        load.wait()
    finally:
        for process in (load, *(consumer.process for consumer in consumers)):
            process.terminate()
            process.wait()


def recount_job(cluster: Cluster, file: Path) -> bool:
    status_file = file.with_name("status.json")
    status_file.write_text(json.dumps(cluster.fetch_job_status(JOB_NAME)), encoding="utf-8")
    report_file = file.with_name("report.json")
    command = [cluster.launcher, "verify", file, "--dir", cluster.directory, "--mode=recount", "--job-status", status_file]
    result = subprocess.run([*command, "--report", report_file], capture_output=True, text=True, check=False)
    verdict = json.loads(report_file.read_text(encoding="utf-8"))["verdict"] if report_file.exists() else result.stderr
    print(f"verdict {verdict}")
    return result.returncode == 0


def main() -> int:
    options = parse_options()
    with tempfile.TemporaryDirectory(prefix="gangway-", dir=options.data_parent) as parent:
        cluster = Cluster(LAUNCHER, Path(parent, "cluster"), None)
        file = Path(parent, "job.yaml")
        try:
            cluster.run_command("cluster", "start", "--workers", options.workers, "--slots=4", "--base-port", options.base_port)
            cluster.run_command("topic", "create", "authorizations", "--partitions", options.workers)
            write_job(file, options, 0, 0)
            cluster.run_command("job", "submit", file)
            run_updates(cluster, file, options)
            return 0 if options.no_recount or recount_job(cluster, file) else 1
        finally:
            cluster.stop_cluster()
