"""Usage: check_lookups.py LOOKUP_SERVER KEY. The key has two events in its 60 s window."""

import json
import sys

import redis

server, key = sys.argv[1:]
for protocol in (2, 3):
    client = redis.Redis.from_url(f"redis://{server}", protocol=protocol, client_name="test", decode_responses=True)
    assert json.loads(client.get(key))["count_60s"] == 2
    assert client.hgetall(key)["count_60s"] == "2"
    assert client.hmget(key, ["count_60s", "absent"]) == ["2", None]
    for transaction in (True, False):
        pipeline = client.pipeline(transaction=transaction)
        for _ in range(1000):
            pipeline.hget(key, "count_60s").ping()
        assert pipeline.execute() == ["2", True] * 1000
    try:
        client.set(key, 1)
        raise AssertionError("SET has succeeded")
    except redis.ResponseError as error:
        assert "read-only" in str(error)
