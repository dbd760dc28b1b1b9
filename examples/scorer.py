"""Scores payments against scoring.yaml. Usage: python scorer.py BOOTSTRAP_SERVERS LOOKUP_SERVER"""

import json
import sys
import uuid

import redis
from confluent_kafka import KafkaException, Producer

producer = Producer({"bootstrap.servers": sys.argv[1], "linger.ms": 0})
lookups = redis.Redis.from_url(f"redis://{sys.argv[2]}")


def score_payment(payment):
    reports = []
    producer.produce("payment-requests", json.dumps(payment), on_delivery=lambda *report: reports.append(report))
    producer.flush()
    error, record = reports[0]
    if error:
        raise KafkaException(error)
    # The first window that contains the payment ends 1 ms after its append time.
    min_window_end = record.timestamp()[1] + 1
    try:
        card = json.loads(lookups.execute_command("GANGWAY.GET", f"card-activity:{payment['card_id']}", min_window_end, 1000))
    except redis.RedisError as error:
        return f"review: {error}"
    return f"{'decline' if card['count_10s'] > 3 or card['spent_1h'] > 100_000 else 'approve'}: {card}"


payments = [{"event_id": str(uuid.uuid4()), "card_id": 1001, "amount_cents": 1250} for _ in range(4)]
# The second request retries the first payment, so it changes no count.
for payment in [payments[0], *payments]:
    print(score_payment(payment))
