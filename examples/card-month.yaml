# Counts and sums of up to 30 days, with 7 days of ids. See docs/long-state.md.
name: card-month
parallelism: 3

source:
  topic: authorizations
  schema: authorization.avsc
  event_time: event_time
  max_out_of_orderness: 50ms

deduplicate:
  key: event_id
  retention: 7d
  output: unique-authorizations

windows:
  - key: card_id
    sizes: [10s, 1h, 24h, 30d]
    slide: 1ms
    aggregates:
      - {name: spent, function: sum, field: amount_cents}
    output: card-counts
