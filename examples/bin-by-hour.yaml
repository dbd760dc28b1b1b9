# Purchases of whole amounts in the merchant categories 5810 to 5819, by the BIN and the hour of the day in UTC.
# Try it: bin/gangway job run examples/bin-by-hour.yaml --input examples/purchases.jsonl
name: bin-by-hour

source:
  topic: purchases
  format: json
  event_time: time

windows:
  - key:
      - SUBSTRING(pan, 1, 6) AS bin
      - HOUR(time) AS hour
    sizes: [7d]
    slide: 1ms
    where: mcc LIKE '581_' AND amount % 1 = 0
    aggregates:
      - {name: cards, function: count_distinct, field: pan}
      - {name: cents, function: sum, field: amount * 100, scale: 0}
    output: bin-by-hour
