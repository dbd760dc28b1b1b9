#!/usr/bin/env python3
"""Generates input for `gangway job run`, and runs the same jobs in DuckDB (pip install duckdb).

  duckdb_jobs.py generate JOB FILE ROW_COUNT DURATION_S sorted|shuffled
  duckdb_jobs.py run JOB FILE OUTPUT_DIRECTORY

JOB is card-velocity or card-spend, as in examples/. FILE ends in .csv or .jsonl. Copies of an event are unchanged, so
deduplication needs no retention. DuckDB writes one unordered JSON Lines file for each topic.
"""
import os
import sys

import duckdb

START_MS = 1772442000000


def draw_uniform(salt):
    return f"(hash(event_index, {salt}) / 18446744073709551616.0)"


def draw_zipf_rank(salt, key_count, exponent):
    return f"pow(1 + {draw_uniform(salt)} * {key_count ** (1 - exponent) - 1}, {1 / (1 - exponent)})::BIGINT"


def generate_input(database, job, file, row_count, duration_s, order):
    """1% of the rows are copies, the disorder is 20 ms, and one merchant has 20% of the events."""
    time_ms = f"({START_MS} + event_index * {duration_s * 1000 / row_count}::DOUBLE - 20 * {draw_uniform(1)})::BIGINT"
    merchant = f"if({draw_uniform(2)} < 0.2, 0, {draw_zipf_rank(3, 1e6, 0.9)})"
    if job == "card-velocity":
        columns = f"""md5(event_index::VARCHAR)::UUID AS event_id, {draw_zipf_rank(4, 4e7, 0.6)} AS card_id,
            {merchant} AS merchant_id, (hash(event_index, 5) % 50000)::BIGINT AS amount_cents, {time_ms} AS event_time"""
    else:
        columns = f"""'pay_' || md5(event_index::VARCHAR)[:20] AS event_id, {draw_zipf_rank(4, 1e6, 0.9)} AS card_id,
            {{'id': {merchant}, 'country': ['DE', 'FR', 'US', NULL][1 + (hash(event_index, 6) % 4)::INT]}} AS merchant,
            ((hash(event_index, 5) % 50000)::INT * 0.01)::DECIMAL(12, 2) AS amount,
            if({draw_uniform(7)} < 0.1, 'declined', 'approved') AS status,
            strftime(make_timestamp({time_ms} * 1000), '%Y-%m-%dT%H:%M:%S.%gZ') AS event_time"""
    database.sql(f"""COPY (SELECT {columns} FROM (
            SELECT range AS line, if(hash(range) % 100 = 0, greatest(0, range - (hash(range, 0) % 100000)::BIGINT), range) AS event_index
            FROM range({row_count})) ORDER BY {'hash(line, 8)' if order == 'shuffled' else 'line'})
        TO '{file}' (FORMAT {'csv' if file.endswith('.csv') else 'json'})""")


def define_windows(key, time):
    return "WINDOW " + ", ".join(
        f"w{size} AS (PARTITION BY {key} ORDER BY {time} RANGE BETWEEN {size * 1000 - 1} PRECEDING AND CURRENT ROW)"
        for size in (10, 60))


def list_velocity_queries(source):
    yield None, f"SELECT DISTINCT ON (event_id) * FROM {source}"
    yield "unique-authorizations", "* FROM events"
    for key, slide_ms in (("card", 1), ("merchant", 100)):
        yield f"{key}-counts", f"""{key}_id, window_end, sum(n) OVER w10::BIGINT AS count_10s, sum(n) OVER w60::BIGINT AS count_60s
            FROM (SELECT {key}_id, (event_time // {slide_ms} + 1) * {slide_ms} AS window_end, count(*) AS n FROM events GROUP BY ALL)
            {define_windows(key + '_id', 'window_end')}"""


def list_spend_queries(source):
    yield None, f"""SELECT DISTINCT ON (event_id) card_id, merchant.id AS merchant_id, amount::DECIMAL(12, 2) AS amount, status,
        epoch_ms(event_time::TIMESTAMP) + 1 AS window_end FROM {source}"""
    aggregates = {"count": "count(*)", "spent": "sum(if(status = 'approved', amount, 0))", "smallest": "min(amount)",
                  "largest": "max(amount)", "merchants": "count(DISTINCT merchant_id)"}
    columns = ", ".join(f"{call} OVER w{size} AS {name}_{size}s" for name, call in aggregates.items() for size in (10, 60))
    yield "card-spend", f"""* FROM (SELECT DISTINCT ON (card_id, window_end) card_id, window_end, {columns}
        FROM events {define_windows('card_id', 'window_end')})"""


def run_job(database, job, file, output_directory):
    for topic, query in (list_velocity_queries if job == "card-velocity" else list_spend_queries)(f"'{file}'"):
        if topic is None:
            database.sql(f"CREATE TABLE events AS {query}")
        else:
            database.sql(f"COPY (SELECT '{topic}' AS topic, {query}) TO '{output_directory}/{topic}.jsonl' (FORMAT json, USE_TMP_FILE false)")


def main():
    database = duckdb.connect(config={"threads": len(os.sched_getaffinity(0))})
    database.sql("SET enable_progress_bar = false")
    match sys.argv[1:]:
        case ["generate", job, file, row_count, duration_s, order]:
            generate_input(database, job, file, int(row_count), int(duration_s), order)
        case ["run", job, file, output_directory]:
            database.sql("SET preserve_insertion_order = false")
            run_job(database, job, file, output_directory)
        case _:
            sys.exit(__doc__)


if __name__ == "__main__":
    main()
