"""The load generator and verifier processes of a run."""

import json
import os
import subprocess
import time
from pathlib import Path
from typing import Any, Callable, Optional

from .cluster import pin_command

POLL_INTERVAL_S = 0.05


class Tools:
    """Tool NAME writes its report to NAME.json and its stdout to NAME.txt. Its stderr is the run's progress."""

    def __init__(self, launcher: Path, directory: Path, client_arguments: list[Any], cores: Optional[str]) -> None:
        self.launcher = launcher
        self.directory = directory
        self.client_arguments = client_arguments
        self.cores = cores
        self.processes: dict[str, subprocess.Popen] = {}

    def start_tool(self, name: str, arguments: list[Any], java_options: str, niceness: int = 0) -> None:
        command = ["nice", "-n", niceness, self.launcher, *arguments]
        command += [*self.client_arguments, "--report", self.get_report_path(name)]
        with self.get_output_path(name).open("w") as output:
            self.processes[name] = subprocess.Popen(
                pin_command(self.cores, command), stdout=output, env={**os.environ, "GANGWAY_JAVA_OPTIONS": java_options}
            )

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
