# Cards with more than two declined payments in a minute.
# Try it: bin/gangway job run examples/repeated-declines.yaml --input examples/payments.jsonl
name: repeated-declines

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
    where: status = 'declined' AND amount >= 1
    having: count_60s > 2
    output: repeated-declines
