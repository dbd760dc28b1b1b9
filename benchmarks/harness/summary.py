"""Formats the result of a run. The verdict and the headline figures come last."""

from itertools import accumulate, chain
from statistics import linear_regression
from typing import Any, Optional

GIB = 1 << 30
LISTED_THREAD_POOL_COUNT = 10
LISTED_CAUSE_COUNT = 8
TIMELINE_INTERVAL_S = 5
FIRST_SECOND_COUNT = 10


def compute_delivered_rate(latency: dict[str, Any], start_s: float, end_s: float) -> int:
    """Unique rows per second. A regression over the cumulative count tolerates engines that commit in bursts."""
    points = [point for point in latency["topics"][0]["series"] if start_s <= point["time_ms"] / 1000 < end_s - 1]
    if len(points) < 2:
        return 0
    row_counts = accumulate(point["latency"]["row_count"] for point in points)
    return round(linear_regression([point["time_ms"] / 1000 for point in points], list(row_counts)).slope)


def format_summary(summary: dict[str, Any]) -> str:
    parts = [format_mismatches(summary), format_usage(summary), format_latency(summary), format_trace(summary["trace"])]
    return "\n".join([*chain(*parts), format_result(summary)])


def format_trace(trace: Optional[dict[str, Any]]) -> list[str]:
    if not trace:
        return []
    segments = list(next(iter(trace["groups"].values())))
    lines = [f"{'path (ms)':<12}" + "".join(f"{segment:>9}" for segment in segments)]
    lines += [f"{name:<12}" + "".join(f"{mean_ms:>9.1f}" for mean_ms in group.values()) for name, group in trace["groups"].items()]
    for name, times_by_phase in trace["phases"].items():
        cells = (f"{phase} " + "/".join(f"{time_ms:.0f}" for time_ms in times) for phase, times in times_by_phase.items())
        lines.append(f"{name}, half/90%/all finished (ms): " + ", ".join(cells))
    causes = list(trace["excess_shares"].items())[:LISTED_CAUSE_COUNT]
    return lines + ["excess of the slowest 1%: " + ", ".join(f"{cause} {share:.0%}" for cause, share in causes)]


def format_mismatches(summary: dict[str, Any]) -> list[str]:
    mismatches = summary["recount"]["mismatches"] if summary["recount"] else []
    late_counts = summary["lateness"]["counts"] if summary["lateness"] else {}
    lines = [f"{item['kind']} in {item['topic']}: {item['count']:,}; {item['examples'][0]}" for item in mismatches]
    return lines + [f"late records with cause {cause}: {count:,}" for cause, count in late_counts.items() if count]


def format_usage(summary: dict[str, Any]) -> list[str]:
    usage, load = summary["usage"], summary["load"]
    lines = [
        f"{summary['rate']:,} events/s for {summary['seconds']} s on {summary['workers']} workers; "
        f"{load['acknowledged_count']:,} acknowledged, {load['failed_count']:,} failed",
        f"load: schedule lag P99 {load['schedule_lag_p99_ms']} ms, max {load['schedule_lag_max_ms']} ms; "
        f"acknowledgement P50 {load['acknowledgement_p50_ms']} ms, P99 {load['acknowledgement_p99_ms']} ms",
    ]
    if usage:
        lines.append(f"{'role':<24}{'cores':>8}{'us/event':>10}{'RSS GiB':>9}{'written B/event':>17}")
        lines += [
            f"{role + ' x' + str(total['processes']):<24}{total['cores']:>8.2f}{total['cpu_us_per_event']:>10.2f}"
            f"{total['rss_bytes'] / GIB:>9.1f}{total['written_bytes_per_event']:>17.0f}"
            for role, total in usage["roles"].items()
        ]
        lines.append(
            f"host over {usage['seconds']:.0f} s: {usage['host_busy_cores']:.1f} busy cores, "
            f"{usage['steal_cores']:.1f} steal, {usage['io_wait_cores']:.1f} I/O wait; "
            f"{usage['disk_written_bytes_per_second'] / 1e6:.0f} MB/s to disk, "
            f"{summary['disk_bytes'] / GIB:.1f} GiB at the end"
        )
        lines.append("cores (busiest thread, longest wait for a CPU): " + ", ".join(
            f"{pool['name']} {pool['cores']:.1f} ({pool['busiest_thread_cores']:.2f}, {pool['max_run_queue_share']:.0%})"
            for pool in usage["thread_pools"][:LISTED_THREAD_POOL_COUNT]
        ))
        lines += format_steps(usage["job_metrics"])
    return lines


def format_steps(metrics: dict[str, Any]) -> list[str]:
    """The coordinator's split of the last 10 s. Engines before this metric report none."""
    if not metrics or not metrics.get("step_latencies"):
        return []
    steps = {**metrics["step_latencies"], "close to commit": metrics["commit_latency"]}
    text = ", ".join(f"{name} {step['p50_ms']:.0f}/{step['p99_ms']:.0f}" for name, step in steps.items())
    return [f"epoch {metrics['epoch_interval_ms']} ms, slowest {metrics['slowest_worker'] or 'none'}; P50/P99 ms: {text}"]


def format_latency(summary: dict[str, Any]) -> list[str]:
    def format_row(label: str, latency: dict[str, int]) -> str:
        return f"{label:<24}" + "".join(f"{latency[key]:>8}" for key in ["p50_ms", "p99_ms", "p999_ms", "max_ms"])

    lines = [f"{'latency (ms)':<24}" + "".join(f"{title:>8}" for title in ["P50", "P99", "P99.9", "max", "stall"])]
    for topic in summary["latency"]["topics"]:
        lines.append(format_row(topic["topic"], topic["latency"]) + f"{topic['stall_ms']:>8}")
        if topic["from_event_time"]:
            lines.append(format_row("  from event time", topic["from_event_time"]))
    lines.append(format_row("input floor", summary["latency"]["input_floor"]))
    lines += format_faults(summary)
    lines.append(f"P99 of the first seconds with output: {' '.join(list_peaks(summary, 1)[:FIRST_SECOND_COUNT])}")
    lines.append(f"highest one-second P99 per {TIMELINE_INTERVAL_S} s: {' '.join(list_peaks(summary, TIMELINE_INTERVAL_S))}")
    return lines + [f"longest GC pause of the latency consumer: {summary['latency']['max_gc_pause_ms']} ms"]


def format_faults(summary: dict[str, Any]) -> list[str]:
    """The injected faults and the job's restarts in time order, and then the exclusions."""
    events = [
        (fault["time_ms"], f"{fault['label']}: stall {fault['stall_ms']} ms, catch-up {fault['catch_up_ms']} ms")
        for fault in summary["latency"]["faults"]
    ]
    for restart in summary["job"].get("recent_restarts", []):
        phases = ", ".join(f"{name.removesuffix('_ms')} {duration_ms}" for name, duration_ms in (restart["phases"] or {}).items())
        events.append((restart["time_ms"], f"  restart, {restart['cause']}: {phases}"))
    lines = [f"second {(time_ms - summary['load_start_ms']) / 1000:.1f}: {text}" for time_ms, text in sorted(events)]
    return lines + [f"excluded {exclusion}" for exclusion in summary["exclusions"]]


def list_peaks(summary: dict[str, Any], interval_s: int) -> list[str]:
    """Returns the highest one-second P99 of any topic in each interval, in ms."""
    points = [point for topic in summary["latency"]["topics"] for point in topic["series"]]
    start_ms = min((point["time_ms"] for point in points), default=0)
    peaks_ms: dict[int, int] = {}
    for point in points:
        index = (point["time_ms"] - start_ms) // (1000 * interval_s)
        peaks_ms[index] = max(peaks_ms.get(index, 0), point["latency"]["p99_ms"])
    return [str(peaks_ms.get(index, "-")) for index in range(max(peaks_ms, default=-1) + 1)]


def format_result(summary: dict[str, Any]) -> str:
    topics, faults = summary["latency"]["topics"], summary["latency"]["faults"]
    fields = {
        "verdict": summary["verdict"],
        "rate": summary["rate"],
        "delivered": summary["delivered_rate"],
        "p99_ms": max(topic["latency"]["p99_ms"] for topic in topics),
        "floor_p99_ms": summary["latency"]["input_floor"]["p99_ms"],
        "late_percent": f"{100 * summary['recount']['late_share']:.4f}" if summary["recount"] else "unknown",
        "stall_ms": max(topic["stall_ms"] for topic in topics),
        "catch_up_ms": max((fault["catch_up_ms"] for fault in faults), default=0),
        "restarts": summary["job"]["restart_count"],
        "state": summary["job"]["state"],
    }
    if summary["lookups"]:
        fields["compared_lookups"] = summary["recount"]["compared_lookup_count"]
        fields["lookup_errors"] = summary["lookups"]["error_count"]
        fields["lookup_error_ms"] = summary["lookups"]["longest_error_ms"]
    if summary["usage"]:
        fields["worker_us_per_event"] = f"{summary['usage']['roles']['worker']['cpu_us_per_event']:.2f}"
    if summary["job"]["state"] == "FAILED":
        fields["reason"] = repr(summary["job"]["reason"])
    return " ".join(f"{name}={value}" for name, value in fields.items())
