# What each card has spent, its smallest and largest payment, and at how many merchants.
# Try it: bin/gangway job run examples/card-spend.yaml --input examples/payments.jsonl
name: card-spend

source:
  topic: payments
  schema: payment.avsc
  event_time: event_time

deduplicate:
  key: event_id
  retention: 10m

windows:
  - key: card_id
    sizes: [10s, 60s]
    slide: 1ms
    aggregates:
      - {name: spent, function: sum, field: amount, where: status = 'approved'}
      - {name: smallest, function: min, field: amount}
      - {name: largest, function: max, field: amount}
      - {name: merchants, function: count_distinct, field: merchant.id}
    output: card-spend
