"""The tuned configurations of the peers. journal/measurements/peers.md says how they were chosen."""

from dataclasses import dataclass, replace
from typing import Optional


@dataclass(frozen=True)
class PeerSettings:
    state: str
    """heap, rocksdb, or changelog for the Jet job's incremental snapshots."""
    interval_ms: int
    """Checkpoint or commit interval."""
    flush_ms: int
    """Network buffer timeout and watermark interval."""
    heap_gib: int
    """Of all workers together."""
    collector: str = "ParallelGC"
    materialization_s: int = 0
    """Above 0, enables Flink's changelog backend."""
    guarantee: str = "EXACTLY_ONCE"
    """A ProcessingGuarantee of Jet."""

    def create_worker_java_options(self, worker_count: int) -> list[str]:
        heap = f"{self.heap_gib * 1024 // worker_count}m"
        return [f"-Xms{heap}", f"-Xmx{heap}", "-XX:+AlwaysPreTouch", f"-XX:+Use{self.collector}"] + (
            ["-XX:MaxGCPauseMillis=50"] if self.collector == "G1GC" else []
        )


PEER_SETTINGS = {
    "flink-heap": PeerSettings("heap", interval_ms=5000, flush_ms=50, heap_gib=16),
    "flink-heap-changelog": PeerSettings("heap", interval_ms=200, flush_ms=20, heap_gib=16, materialization_s=600),
    "flink-rocksdb": PeerSettings("rocksdb", interval_ms=2000, flush_ms=50, heap_gib=8),
    "flink-rocksdb-changelog": PeerSettings(
        "rocksdb", interval_ms=50, flush_ms=10, heap_gib=8, collector="G1GC", materialization_s=10
    ),
    "jet-exactly-once": PeerSettings("heap", interval_ms=100, flush_ms=1, heap_gib=16, collector="G1GC"),
    "jet-incremental": PeerSettings("changelog", interval_ms=50, flush_ms=10, heap_gib=24),
    "jet-at-least-once": PeerSettings("heap", interval_ms=10_000, flush_ms=1, heap_gib=16, collector="G1GC", guarantee="AT_LEAST_ONCE"),
    "spark-real-time": PeerSettings("rocksdb", interval_ms=300_000, flush_ms=0, heap_gib=8, collector="G1GC"),
    "streams-heap": PeerSettings("heap", interval_ms=100, flush_ms=50, heap_gib=16),
    "streams-rocksdb": PeerSettings("rocksdb", interval_ms=100, flush_ms=50, heap_gib=8),
}


def select_settings(engine: str, interval_ms: Optional[int]) -> PeerSettings:
    settings = PEER_SETTINGS[engine]
    return replace(settings, interval_ms=interval_ms or settings.interval_ms)
