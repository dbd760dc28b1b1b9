# One row for each payment, with the velocity of its card at that instant.
# Try it: bin/gangway job run examples/payment-decisions.yaml --input examples/payments.jsonl
name: payment-decisions

source:
  topic: payments
  schema: payment.avsc
  event_time: event_time

deduplicate:
  key: event_id
  retention: 10m

windows:
  - key: card_id
    sizes: [60s]
    slide: 1ms
    aggregates:
      - {name: declines, function: count, where: status = 'declined'}
    include: [event_id, amount, merchant.country]
    output: payment-decisions
