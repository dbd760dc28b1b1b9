"""Recounts the job of long_state.py in DuckDB. `gangway verify` would need about 300 bytes of memory for each event."""

import subprocess
from pathlib import Path
from typing import Any

import duckdb

from .cluster import Cluster
from .options import REPOSITORY

RETENTION_MS = 7 * 86_400_000
SIZES_MS = {"10s": 10_000, "1h": 3_600_000, "24h": 86_400_000, "30d": 30 * 86_400_000}
INPUT_COLUMNS = ["part", "position", "id_high", "id_low", "card_id", "merchant_id", "amount", "event_time"]
ID_SHARE_COUNT = 8


class Recount:
    def __init__(self, cluster: Cluster, directory: Path, memory_limit: str) -> None:
        self.cluster = cluster
        self.database = duckdb.connect(config={
            "memory_limit": memory_limit, "temp_directory": str(directory / "duckdb"), "preserve_insertion_order": False,
        })

    def query_row(self, query: str) -> Any:
        return self.database.execute(query).fetchone()

    def load_table(self, command: list[Any], statement: str) -> None:
        """statement reads the command's stdout from the file PIPE."""
        with subprocess.Popen([str(argument) for argument in command], stdout=subprocess.PIPE) as process:
            self.database.execute(statement.replace("PIPE", f"'/dev/fd/{process.stdout.fileno()}'"))
        if process.returncode != 0:
            raise RuntimeError(f"{command} exited with {process.returncode}")

    def load_topic(self, topic: str, table: str, columns: dict[str, str]) -> None:
        command = [self.cluster.launcher, "topic", "consume", topic, "--dir", self.cluster.directory]
        self.load_table(command, f"CREATE TABLE {table} AS FROM read_ndjson(PIPE, columns={columns})")

    def load_events(self, topic: str, exceptions_topic: str) -> None:
        """Creates the table of canonical copies. Only a late canonical copy reports its effective time, and no other needs one."""
        libraries = next(path for path in (REPOSITORY / "verifier/target/lib", REPOSITORY / "lib/current/verifier-lib") if path.exists())
        servers = self.cluster.fetch_status()["bootstrap_servers"]
        command = ["java", "-Xmx512m", "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn", "-cp", libraries / "*", Path(__file__).with_name("ExportEvents.java"), servers, topic]
        self.load_table(command, f"""
            CREATE TABLE input AS SELECT part::TINYINT part, position::INT "position", id_high, id_low, card_id::INT card_id, amount::INT amount, event_time
            FROM read_csv(PIPE, auto_detect=false, columns={dict.fromkeys(INPUT_COLUMNS, 'BIGINT')})""")
        self.load_topic(exceptions_topic, "exceptions", {"reason": "TEXT", "partition": "INT", "offset": "BIGINT", "watermark": "BIGINT"})
        self.database.execute("CREATE TABLE repeated_ids (id_high BIGINT, id_low BIGINT, span_ms BIGINT)")
        for share in range(ID_SHARE_COUNT):
            self.database.execute(f"""
                INSERT INTO repeated_ids SELECT id_high, id_low, max(event_time) - min(event_time)
                FROM input WHERE id_low & {ID_SHARE_COUNT - 1} = {share} GROUP BY ALL HAVING count(*) > 1""")
        # Unchanged copies have equal values, so it matters only which of them is reported as late.
        self.database.execute("""
            CREATE VIEW timed AS SELECT input.*, coalesce(watermark, event_time) effective_time
            FROM input LEFT JOIN exceptions ON part = "partition" AND "position" = "offset";
            CREATE TABLE first_copies AS SELECT card_id, amount, event_time, effective_time FROM timed SEMI JOIN repeated_ids USING (id_high, id_low)
            QUALIFY row_number() OVER (PARTITION BY id_high, id_low ORDER BY event_time, effective_time DESC) = 1;
            CREATE VIEW events AS SELECT card_id, amount, event_time, effective_time FROM timed ANTI JOIN repeated_ids USING (id_high, id_low)
            UNION ALL FROM first_copies""")
        other_count, max_span_ms = self.query_row("SELECT (SELECT count(*) FROM exceptions WHERE reason != 'late'), max(span_ms) FROM repeated_ids")
        if other_count or max_span_ms > RETENTION_MS:
            raise RuntimeError(f"the recount supports neither other_count={other_count} exceptions nor copies max_span_ms={max_span_ms} apart")

    def add_totals(self, label: str, time_expression: str, first_end_ms: int, last_end_ms: int) -> None:
        """Adds to the table expected the count and sum of each row's events for which time_expression is below its window end."""
        self.database.execute(f"""
            CREATE OR REPLACE TABLE expected AS
            WITH steps AS (
                SELECT card_id, greatest({time_expression}, {first_end_ms - 1}) step_time, count(*) event_count, sum(amount) spent
                FROM events WHERE {time_expression} < {last_end_ms} GROUP BY ALL),
            totals AS (
                SELECT card_id, step_time, (sum(event_count) OVER earlier)::BIGINT event_count, (sum(spent) OVER earlier)::BIGINT spent
                FROM steps WINDOW earlier AS (PARTITION BY card_id ORDER BY step_time))
            SELECT expected.*, coalesce(event_count, 0) count_{label}, coalesce(spent, 0) spent_{label}
            FROM expected ASOF LEFT JOIN totals ON expected.card_id = totals.card_id AND window_end > step_time""")

    def compare_rows(self, counts_topic: str, start_ms: int) -> dict[str, Any]:
        """A window has the events that have taken effect, less those of them that have left it."""
        fields = [f"{name}_{size}" for name in ("count", "spent") for size in SIZES_MS]
        self.load_topic(counts_topic, "received", dict.fromkeys(["card_id", "window_end", *fields], "BIGINT"))
        self.database.execute(f"""
            CREATE TABLE expected AS SELECT DISTINCT card_id, effective_time + 1 window_end FROM events WHERE effective_time >= {start_ms}""")
        row_count, *ends_ms = self.query_row("SELECT count(*), min(window_end), max(window_end) FROM expected")
        self.add_totals("added", "effective_time", *ends_ms)
        for size, size_ms in SIZES_MS.items():
            self.add_totals(size, f"greatest(effective_time, event_time + {size_ms})", *ends_ms)
        rows = f"SELECT card_id, window_end, {', '.join(f'{field[:5]}_added - {field}' for field in fields)} FROM expected"
        (missing_count,) = self.query_row(f"SELECT count(*) FROM ({rows} EXCEPT ALL FROM received)")
        (unexpected_count,) = self.query_row(f"SELECT count(*) FROM (FROM received EXCEPT ALL {rows})")
        late_count, old_copy_count = self.query_row("SELECT (SELECT count(*) FROM exceptions), count(*) FROM repeated_ids WHERE span_ms > 0")
        return {
            "rows": row_count, "missing_rows": missing_count, "unexpected_rows": unexpected_count, "late_records": late_count,
            "restamped_copies": old_copy_count, "verdict": "MISMATCH" if missing_count or unexpected_count else "EXACT",
        }
