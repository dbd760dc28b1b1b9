"""Flight Recorder recordings of the nodes and the load generator."""

import json
import re
import subprocess
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from os import sched_getaffinity
from pathlib import Path
from typing import Any

from .critical_path import InputRead, Pause, Step, Trace

PAUSE_KINDS_BY_EVENT = {"jdk.ExecuteVMOperation": "safepoint", "jdk.FileForce": "sync"}
EVENT_THRESHOLDS_MS = {
    "gangway.GroupCommit": 0, "gangway.InputFetch": 0, "gangway.ReadAdvance": 0, "gangway.BlockedProducer": 0,
    "gangway.InputRead": 0, "gangway.StepFinished": 0, "jdk.ExecuteVMOperation": 2, "jdk.FileForce": 5,
}
WARM_UP_THREAD_NAME = "warm-up"
MS_BY_UNIT = {"H": 3_600_000, "M": 60_000, "S": 1000}


class Recordings:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        directory.mkdir()
        events = "".join(
            f'<event name="{name}"><setting name="enabled">true</setting><setting name="stackTrace">false</setting>'
            f'<setting name="threshold">{threshold_ms} ms</setting></event>'
            for name, threshold_ms in EVENT_THRESHOLDS_MS.items()
        )
        (directory / "trace.jfc").write_text(f'<configuration version="2.0">{events}</configuration>')

    def list_java_options(self, name: str) -> list[str]:
        """A process that exits writes NAME.jfr."""
        return [
            # By default, event times assume the processor's nominal frequency, and can drift by 2 ms in each second.
            "-XX:+UnlockExperimentalVMOptions",
            "-XX:-UseFastUnorderedTimeStamps",
            f"-XX:FlightRecorderOptions:repository={self.directory},memorysize=2m",
            f"-XX:StartFlightRecording:settings={self.directory}/trace.jfc,filename={self.directory}/{name}.jfr",
            "-Xlog:jfr+startup=off",
        ]

    def read_trace(self, nodes: list[dict[str, Any]], min_time_ms: float) -> Trace:
        """Requires that the load has exited. A killed node has no recording."""
        pids_by_name = {"load": None} | {node["id"]: node["pid"] for node in nodes if node["pid"] and node["role"] != "coordinator"}
        trace = Trace([], [], [])
        with ThreadPoolExecutor(len(sched_getaffinity(0))) as executor:
            list(executor.map(lambda item: self.add_events(trace, min_time_ms, *item), pids_by_name.items()))
        return trace

    def add_events(self, trace: Trace, min_time_ms: float, name: str, pid: int | None) -> None:
        file = self.directory / f"{name}.jfr"
        if pid:
            subprocess.run(["jcmd", str(pid), "JFR.dump", f"filename={file}"], check=True, capture_output=True)
        output = subprocess.run(["jfr", "print", "--json", file], check=True, capture_output=True).stdout
        for event in json.loads(output)["recording"]["events"]:
            values = event["values"]
            start_ms = parse_time_ms(values["startTime"])
            if start_ms < min_time_ms or (values["eventThread"] or {}).get("javaName") == WARM_UP_THREAD_NAME:
                continue
            end_ms = start_ms + parse_duration_ms(values["duration"])
            if event["type"] == "gangway.StepFinished":
                trace.steps.append(Step(name, values["attempt"], values["memberIndex"], values["watermark"], values["step"], end_ms))
            elif event["type"] == "gangway.InputRead":
                trace.reads.append(InputRead(
                    name, values["attempt"], values["memberIndex"], values["watermark"], values["shardId"],
                    values["requestedClockMs"], values["readClockMs"], values["holdCause"], start_ms,
                ))
            elif event["type"] in PAUSE_KINDS_BY_EVENT:
                trace.pauses.append(Pause(name, PAUSE_KINDS_BY_EVENT[event["type"]], start_ms, end_ms))


def parse_time_ms(text: str) -> float:
    """The time has nanoseconds, which datetime rejects, and omits trailing zeros."""
    minute, seconds, zone = re.fullmatch(r"(.*T\d\d:\d\d):?([\d.]*)(.*)", text).groups()
    return 1000 * (datetime.strptime(minute + zone, "%Y-%m-%dT%H:%M%z").timestamp() + float(seconds or 0))


def parse_duration_ms(text: str) -> float:
    return sum(float(value) * MS_BY_UNIT[unit] for value, unit in re.findall(r"([\d.]+)([HMS])", text))
