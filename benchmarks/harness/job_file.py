"""Writes the variant of the job file that a run submits."""

import argparse
import json
import re
from pathlib import Path


def write_job_file(options: argparse.Namespace, directory: Path) -> Path:
    text = options.job.read_text(encoding="utf-8-sig")
    text = replace_field(text, "parallelism", options.parallelism)
    text = replace_field(text, "format", options.format)
    if options.max_parallelism:
        text = f"max_parallelism: {options.max_parallelism}\n" + remove_field(text, "max_parallelism")
    if options.replicas > 1:
        text = f"replicas: {options.replicas}\n" + remove_field(text, "replicas")
    if options.max_out_of_orderness == "default":
        text = remove_field(text, "max_out_of_orderness")
    elif options.max_out_of_orderness:
        text = replace_field(text, "max_out_of_orderness", options.max_out_of_orderness)
    if options.source_mode:
        text = re.sub(r"^( *)topic:.*\n", rf"\g<0>\1mode: {options.source_mode}\n", text, flags=re.MULTILINE)
    if options.retention:
        text = replace_field(text, "retention", options.retention)
    if options.format == "json":
        text = remove_field(text, "schema")
    else:
        schema_path = options.job.parent / find_fields(text, "schema")[0]
        schema = json.loads(schema_path.read_text(encoding="utf-8-sig"))
        is_string = {"event_id": options.string_ids, "card_id": options.string_cards}
        for field in schema["fields"]:
            if is_string.get(field["name"]):
                field["type"] = "string"
        (directory / "schema.avsc").write_text(json.dumps(schema))
        text = replace_field(text, "schema", "schema.avsc")
    path = directory / "job.yaml"
    path.write_text(text, encoding="utf-8")
    return path


def write_append_time_job(job_file: Path) -> Path:
    """The verifier keeps job_file, so that it measures unique rows from their event_time."""
    path = job_file.with_name("append-time-job.yaml")
    text = remove_field(remove_field(job_file.read_text(encoding="utf-8"), "event_time"), "max_out_of_orderness")
    path.write_text(text, encoding="utf-8")
    return path


def find_fields(text: str, name: str) -> list[str]:
    return re.findall(rf"^[ -]*{name}: *(\S+)", text, flags=re.MULTILINE)


def replace_field(text: str, name: str, value: object) -> str:
    text, count = re.subn(rf"^( *{name}:).*", lambda match: f"{match[1]} {value}", text, flags=re.MULTILINE)
    if count != 1:
        raise ValueError(f"the job file has {count} lines with the field '{name}', expected 1")
    return text


def remove_field(text: str, name: str) -> str:
    return re.sub(rf"^ *{name}:.*\n", "", text, flags=re.MULTILINE)
