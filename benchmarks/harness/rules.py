"""The rules of examples/velocity-rules.yaml as SQL window queries, on generated purchases."""

import argparse
import subprocess
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

import duckdb

from .options import REPOSITORY

JOB_FILE = REPOSITORY / "examples" / "velocity-rules.yaml"
STAGE_START = "  - output: "
HOUR_MS = 3_600_000
DAY_MS = 24 * HOUR_MS
# DuckDB computes these in doubles.
ROUNDED_COLUMNS = {"mean_30d", "spread_30d"}


@dataclass(frozen=True)
class Rule:
    """`columns` are `SQL AS name`. In them, the frame `w` has the row's window, and `earlier` that window before the row's millisecond."""

    key: str
    size_ms: int
    columns: tuple[str, ...]
    having: str
    where: str = "true"
    included: tuple[str, ...] = ()


def select_previous(field: str, name: str) -> str:
    return f"(max((ms, {field})) FILTER ({field} IS NOT NULL) OVER earlier)[2] AS {name}"


APPROVED = "status = 'approved'"
MEAN = "avg(amount) OVER earlier AS mean_30d"
AMOUNT = ("trace", "amount")
RULES = {
    "card-burst": Rule("pan", 60_000, ("count(*) OVER w AS count_1m",), "count_1m > 5"),
    "daily-spend": Rule("pan", DAY_MS, ("sum(amount) OVER w AS spent_1d",), "spent_1d > 2000", APPROVED),
    "calendar-month-spend": Rule(
        "pan, month", 31 * DAY_MS, ("sum(amount) OVER w AS spent_31d",), "spent_31d > 10000", APPROVED
    ),
    "retries-at-a-merchant": Rule(
        "pan, merchant", 30 * DAY_MS, ("count(*) OVER w AS count_30d",), "count_30d > 15", "status = 'declined'"
    ),
    "merchant-decline-ratio": Rule(
        "merchant",
        HOUR_MS,
        ("count(*) OVER w AS count_1h", "count(*) FILTER (status = 'declined') OVER w AS declines_1h"),
        "count_1h >= 10 AND declines_1h / count_1h > 0.3",
    ),
    "cards-per-device": Rule("device", DAY_MS, ("count(DISTINCT pan) OVER w AS cards_1d",), "cards_1d > 3"),
    "countries-per-card": Rule("pan", HOUR_MS, ("count(DISTINCT country) OVER w AS countries_1h",), "countries_1h > 2"),
    "bin-attack": Rule("bin, merchant", HOUR_MS, ("count(DISTINCT pan) OVER w AS cards_1h",), "cards_1h > 10", "amount < 5"),
    "cash-at-night": Rule(
        "pan",
        5 * HOUR_MS,
        ("count(*) OVER w AS count_5h",),
        "count_5h > 2",
        "mcc LIKE '60__' AND hour(epoch_ms(ms)) < 5 AND amount % 10 = 0",
    ),
    "rapid-repeat": Rule("pan", 5_000, ("ms - max(ms) OVER earlier AS gap_5s",), "gap_5s IS NOT NULL"),
    "country-change": Rule(
        "pan",
        HOUR_MS,
        (select_previous("country", "previous_country_1h"),),
        "country <> previous_country_1h",
        included=("trace", "country"),
    ),
    "small-then-large": Rule(
        "pan",
        HOUR_MS,
        (select_previous("amount", "previous_amount_1h"),),
        "previous_amount_1h < 2 AND amount > 200",
        included=AMOUNT,
    ),
    "large-at-a-new-merchant": Rule(
        "pan, merchant",
        30 * DAY_MS,
        ("count(*) OVER earlier AS visits_30d",),
        "visits_30d = 0 AND amount > 400",
        included=AMOUNT,
    ),
    "above-average": Rule(
        "pan", 30 * DAY_MS, (MEAN,), "amount * count(amount) OVER earlier > 3 * sum(amount) OVER earlier", included=AMOUNT
    ),
    "outlier": Rule(
        "pan",
        30 * DAY_MS,
        (MEAN, "stddev(amount) OVER earlier AS spread_30d"),
        "(amount - mean_30d) / nullif(spread_30d, 0) > 4",
        included=AMOUNT,
    ),
}


def generate_purchases(database: duckdb.DuckDBPyConnection, file: Path, event_count: int, seed: int) -> None:
    """45 days with skewed keys, absent values, 1% copies, and whole seconds as times, so that busy cards have ties."""
    database.execute(f"CREATE MACRO draw(id, salt) AS hash(hash(id, {seed}), salt) % 1000000007 / 1000000007")
    database.execute(f"""
        CREATE TABLE purchases AS
        SELECT *, substring(pan, 1, 6) AS bin, month(epoch_ms(ms)) AS month FROM (
            SELECT 'A' || id % 7 AS acquirer, id // 7 AS trace,
                (411100 + card % 5)::VARCHAR || lpad(card::VARCHAR, 10, '0') AS pan,
                'm' || floor(pow(draw(id, 2), 5) * 5000)::INT AS merchant,
                'd' || (card + floor(pow(draw(id, 3), 8) * 20)::INT) // 2 AS device,
                CASE WHEN draw(id, 4) < 0.25 THEN 'declined' ELSE 'approved' END AS status,
                CASE WHEN draw(id, 5) < 0.01 THEN NULL WHEN draw(id, 5) < 0.2 THEN 10 * ceil(draw(id, 6) * 20)
                    ELSE 0.5 + pow(draw(id, 6), 6) * 900 END::DECIMAL(12, 2) AS amount,
                ['DE', 'FR', 'US', 'BR', NULL][1 + floor(pow(draw(id, 7), 6) * 5)::INT] AS country,
                ['5411', '5812', '6011', '6051'][1 + floor(draw(id, 8) * 4)::INT] AS mcc,
                1772000000000 + 1000 * floor(draw(id, 9) * 45 * 86400)::BIGINT AS ms
            FROM (SELECT id, floor(pow(draw(id, 1), 4) * {event_count} / 20)::INT AS card FROM range({event_count}) AS ids(id)))
        """)
    database.execute(f"""
        COPY (SELECT * EXCLUDE (ms, bin, month), strftime(epoch_ms(ms), '%Y-%m-%dT%H:%M:%SZ') AS time
            FROM (FROM purchases UNION ALL FROM purchases WHERE trace % 100 = 0)) TO '{file}' (FORMAT json)
        """)


def compute_rows(database: duckdb.DuckDBPyConnection, rule: Rule) -> None:
    frame = f"PARTITION BY {rule.key} ORDER BY ms RANGE BETWEEN {rule.size_ms - 1} PRECEDING AND"
    database.execute(f"""
        CREATE OR REPLACE TABLE expected AS
        SELECT {"" if rule.included else "DISTINCT"} {", ".join((rule.key, "ms + 1 AS window_end", *rule.included, *rule.columns))}
        FROM purchases WHERE {rule.where}
        WINDOW w AS ({frame} CURRENT ROW), earlier AS ({frame} 1 PRECEDING)
        QUALIFY {rule.having}
        """)


def count_differences(database: duckdb.DuckDBPyConnection, rows_file: Path) -> int:
    """Compares `expected` with the printed rows. A rounded column may differ by one unit of its last digit."""
    types = {name: column_type for name, column_type, *_ in database.execute("DESCRIBE expected").fetchall()}
    database.execute(
        f"CREATE OR REPLACE TABLE actual AS FROM read_json('{rows_file}', format = 'newline_delimited', columns = {types})"
    )
    conditions = [
        f"abs(expected.{name} - actual.{name}) <= 1e-6"
        if name in ROUNDED_COLUMNS
        else f"expected.{name} IS NOT DISTINCT FROM actual.{name}"
        for name in types
    ]
    (difference_count,) = database.execute(f"""
        SELECT (SELECT count(*) FROM expected ANTI JOIN actual ON {" AND ".join(conditions)})
            + (SELECT count(*) FROM actual ANTI JOIN expected ON {" AND ".join(conditions)})
            + abs((SELECT count(*) FROM actual) - (SELECT count(*) FROM expected))
        """).fetchall()[0]
    return int(difference_count)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--events", type=int, default=1_000_000)
    parser.add_argument("--seed", type=int, default=int(time.time()))
    options = parser.parse_args()
    header, *stages = JOB_FILE.read_text().split(STAGE_START)
    total_difference_count = 0
    with tempfile.TemporaryDirectory() as directory, duckdb.connect() as database:
        input_file, job_file, rows_file = (Path(directory, name) for name in ("input.jsonl", "job.yaml", "rows.jsonl"))
        generate_purchases(database, input_file, options.events, options.seed)
        print(f"events={options.events} seed={options.seed}")
        for stage in stages:
            topic = stage.split()[0]
            job_file.write_text(header + STAGE_START + stage)
            start_s = time.monotonic()
            with rows_file.open("wb") as rows:
                subprocess.run([REPOSITORY / "bin/gangway", "job", "run", job_file, "--input", input_file], stdout=rows, check=True)
            run_s = time.monotonic() - start_s
            compute_rows(database, RULES[topic])
            row_count = database.table("expected").shape[0]
            difference_count = count_differences(database, rows_file)
            total_difference_count += difference_count
            print(f"{topic:24} seconds={run_s:.1f} rows={row_count} differences={difference_count}", flush=True)
    return 1 if total_difference_count else 0
