# Each purchase once. A trace number is unique only within its acquirer.
# Try it: bin/gangway job run examples/unique-traces.yaml --input examples/purchases.jsonl
name: unique-traces

source:
  topic: purchases
  format: json
  event_time: time

deduplicate:
  key: [acquirer, trace]
  retention: 7d
  output: unique-purchases
