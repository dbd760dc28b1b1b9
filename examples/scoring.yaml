# The job of scorer.py. Without event_time it counts by append time, so a lookup waits for no disorder.
name: scoring
parallelism: 2

source:
  topic: payment-requests
  format: json

deduplicate:
  key: event_id
  retention: 5m

windows:
  - key: card_id
    sizes: [10s, 1h]
    slide: 1ms
    aggregates:
      - {name: spent, function: sum, field: amount_cents}
    having: count_10s > 3  # selects the rows; a lookup ignores it
    output: card-activity
