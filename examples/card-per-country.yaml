# The payments of each card in each country.
# Try it: bin/gangway job run examples/card-per-country.yaml --input examples/payments.jsonl
name: card-per-country

source:
  topic: payments
  schema: payment.avsc
  event_time: event_time

deduplicate:
  key: event_id
  retention: 10m

windows:
  - key: [card_id, merchant.country]
    sizes: [60s]
    slide: 1ms
    output: card-per-country
