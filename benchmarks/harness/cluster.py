"""A local cluster, driven through bin/gangway."""

import json
import subprocess
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Optional

COMMAND_TIMEOUT_S = 600


def pin_command(cores: Optional[str], command: list[Any]) -> list[str]:
    return (["taskset", "--cpu-list", cores] if cores else []) + [str(argument) for argument in command]


@dataclass(frozen=True)
class Cluster:
    launcher: Path
    directory: Path
    cores: Optional[str]

    def run_command(self, *arguments: Any) -> str:
        """Returns the command's stdout. Nodes inherit the CPU affinity of the command that starts them."""
        command = pin_command(self.cores, [self.launcher, *arguments, "--dir", self.directory])
        result = subprocess.run(command, capture_output=True, text=True, timeout=COMMAND_TIMEOUT_S, check=False)
        if result.returncode != 0:
            raise RuntimeError(f"'{' '.join(command)}' exited with {result.returncode}: {result.stderr.strip()}")
        return result.stdout

    def fetch_status(self) -> dict[str, Any]:
        return json.loads(self.run_command("cluster", "status", "--json"))

    def fetch_job_status(self, name: str) -> dict[str, Any]:
        return json.loads(self.run_command("job", "status", name, "--json"))
