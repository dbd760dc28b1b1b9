# Purchases above three times the card's earlier average, or four standard deviations above it.
# Try it: bin/gangway job run examples/unusual-amount.yaml --input examples/purchases.jsonl
name: unusual-amount

source:
  topic: purchases
  format: json
  event_time: time

windows:
  - key: pan
    sizes: [30d]
    slide: 1ms
    aggregates:
      - {name: mean, function: avg, field: amount, scale: 2, exclude_current: true}
      - {name: spread, function: stddev, field: amount, scale: 2, exclude_current: true}
    include: [trace, amount]
    having: amount > 3 * mean_30d OR amount > mean_30d + 4 * spread_30d
    output: unusual-amount
