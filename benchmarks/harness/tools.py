"""The load generator and verifier processes of a run."""

import json
import os
import re
import subprocess
import time
from contextlib import suppress
from pathlib import Path
from typing import Any, Callable, Optional

from .cluster import pin_command

POLL_INTERVAL_S = 0.05
# A preallocated heap keeps page faults and heap growth out of the schedule.
LOAD_JAVA_OPTIONS = "-Xms{heap}m -Xmx{heap}m -Xmn{young}m -XX:+AlwaysPreTouch -XX:ParallelGCThreads=4"
LOAD_HEAP_MIB_PER_PRODUCER = 512
EVENTS_PER_PRODUCER = 250_000
# Clients normally have hosts of their own, so they should not wait for a core behind the nodes. Only root can raise a priority.
CLIENT_NICENESS = -15 if os.geteuid() == 0 else 0


class Tools:
    """Tool NAME writes its report to NAME.json and its stdout to NAME.txt. Its stderr is the run's progress."""

    def __init__(self, launcher: Path, directory: Path, client_arguments: list[Any], cores: Optional[str]) -> None:
        self.launcher = launcher
        self.directory = directory
        self.client_arguments = client_arguments
        self.cores = cores
        self.processes: dict[str, subprocess.Popen] = {}

    def start_tool(self, name: str, arguments: list[Any], java_options: str, niceness: int = CLIENT_NICENESS) -> None:
        command = ["nice", "-n", niceness, self.launcher, *arguments]
        command += [*self.client_arguments, "--report", self.get_report_path(name)]
        with self.get_output_path(name).open("w") as output:
            self.processes[name] = subprocess.Popen(
                pin_command(self.cores, command), stdout=output, env={**os.environ, "GANGWAY_JAVA_OPTIONS": java_options},
                start_new_session=True,
            )
        # With autogroups, Linux divides the CPU among sessions, of which each node has one, and nice acts only within a session.
        with suppress(OSError):
            Path(f"/proc/{self.processes[name].pid}/autogroup").write_text(str(niceness))

    def start_load(self, name: str, rate: int, arguments: list[Any], extra_java_options: str = "", min_producer_count: int = 4) -> float:
        """Returns the time of the load's first event, in epoch seconds."""
        producer_count = max(rate // EVENTS_PER_PRODUCER, min_producer_count)
        heap_mib = max(rate // EVENTS_PER_PRODUCER, 4) * LOAD_HEAP_MIB_PER_PRODUCER
        java_options = LOAD_JAVA_OPTIONS.format(heap=heap_mib, young=heap_mib // 4) + " " + extra_java_options
        self.start_tool(name, ["load", "--rate", rate, "--producers", producer_count, *arguments], java_options)
        match = self.wait_until(lambda: re.search(r"start_time_ms=(\d+) ", self.get_output_path(name).read_text()))
        return int(match[1]) / 1000

    def get_report_path(self, name: str) -> Path:
        return self.directory / f"{name}.json"

    def get_output_path(self, name: str) -> Path:
        return self.directory / f"{name}.txt"

    def wait_until(self, condition: Callable[[], Any]) -> Any:
        """Returns the first true value of condition. Raises if a tool has exited without a report."""
        while not (value := condition()):
            for name, process in self.processes.items():
                if process.poll() is not None and not self.get_report_path(name).exists():
                    raise RuntimeError(f"the {name} process exited with {process.returncode} and wrote no report")
            time.sleep(POLL_INTERVAL_S)
        return value

    def await_report(self, name: str) -> dict[str, Any]:
        self.wait_until(self.get_report_path(name).exists)
        self.processes[name].wait()
        return json.loads(self.get_report_path(name).read_text())

    def stop_tools(self) -> None:
        for process in self.processes.values():
            process.kill()
            process.wait()
