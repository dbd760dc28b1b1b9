# Purchases in another country than the card's previous one, less than an hour after it.
# Try it: bin/gangway job run examples/impossible-travel.yaml --input examples/purchases.jsonl
name: impossible-travel

source:
  topic: purchases
  format: json
  event_time: time

windows:
  - key: pan
    sizes: [1d]
    slide: 1ms
    aggregates:
      - {name: previous_country, function: previous, field: country}
      - {name: gap, function: time_since_previous}
    include: [trace, country]
    having: country <> previous_country_1d AND gap_1d < 3600000
    output: impossible-travel
