"""The JVMs of one peer deployment."""

import socket
import subprocess
import time
from contextlib import suppress
from pathlib import Path
from typing import Any, Callable, Optional, Sequence

from ..cluster import pin_command

PEERS_DIRECTORY = Path(__file__).resolve().parents[2] / "peers"
HOST = "127.0.0.1"
START_TIMEOUT_S = 90
COMMON_JAVA_OPTIONS = [
    "-XX:+UseTransparentHugePages", "-XX:+PerfDisableSharedMem", "-Djava.net.preferIPv4Stack=true",
    "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn", "-Dorg.slf4j.simpleLogger.showDateTime=true",
]


class Processes:
    """A process named ROLE-INDEX writes its output to logs/ROLE-INDEX.log."""

    def __init__(self, directory: Path, cores: Optional[str]) -> None:
        if not all((pom.parent / "target/lib").is_dir() for pom in PEERS_DIRECTORY.glob("*/pom.xml")):
            subprocess.run(["mvn", "-q", "-B", "package"], cwd=PEERS_DIRECTORY, check=True, capture_output=True)
        self.directory = directory
        self.cores = cores
        self.processes: dict[str, subprocess.Popen] = {}
        for name in ["logs", "tmp"]:
            (directory / name).mkdir(parents=True)

    def start_java(self, name: str, module: str, arguments: Sequence[Any], java_options: Sequence[str] = ()) -> None:
        """arguments starts with the main class, which is on the class path of the Maven module."""
        target = PEERS_DIRECTORY / module / "target"
        command = ["java", *COMMON_JAVA_OPTIONS, *java_options, f"-Djava.io.tmpdir={self.directory / 'tmp'}"]
        command += ["-cp", f"{target / 'classes'}:{target / 'lib'}/*", *arguments]
        self.start_process(name, command)

    def start_process(self, name: str, command: list[Any]) -> None:
        with self.get_log_path(name).open("w") as output:
            self.processes[name] = subprocess.Popen(
                pin_command(self.cores, command), stdout=output, stderr=subprocess.STDOUT, cwd=self.directory
            )

    def run_java(self, name: str, module: str, arguments: Sequence[Any], java_options: Sequence[str] = ()) -> str:
        self.start_java(name, module, arguments, ["-XX:TieredStopAtLevel=1", *java_options])
        return self.await_output(name)

    def await_output(self, name: str) -> str:
        exit_code = self.processes[name].wait()
        del self.processes[name]
        output = self.get_log_path(name).read_text()
        if exit_code != 0:
            raise RuntimeError(f"{name} exited with {exit_code}: {output[:1000]}")
        return output

    def get_log_path(self, name: str) -> Path:
        return self.directory / "logs" / f"{name}.log"

    def list_nodes(self) -> list[dict[str, Any]]:
        """Has the form of the nodes in `gangway cluster status --json`."""
        return [
            {"id": name, "role": name.rpartition("-")[0], "pid": process.pid if process.poll() is None else None}
            for name, process in self.processes.items()
        ]

    def stop_processes(self) -> None:
        for process in self.processes.values():
            process.kill()
            process.wait()


def wait_until(condition: Callable[[], Any], description: str) -> None:
    deadline_s = time.time() + START_TIMEOUT_S
    while time.time() < deadline_s:
        with suppress(OSError):
            if condition():
                return
        time.sleep(0.2)
    raise TimeoutError(f"timeout after {START_TIMEOUT_S} s waiting for {description}")


def is_port_open(port: int) -> bool:
    with socket.socket() as client:
        return client.connect_ex((HOST, port)) == 0


def write_configuration(path: Path, values: dict[str, Any], separator: str) -> None:
    path.parent.mkdir(exist_ok=True)
    path.write_text("".join(f"{key}{separator}{value}\n" for key, value in values.items()))
