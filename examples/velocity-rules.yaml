# Fifteen common fraud rules. Each topic gets a row when its rule fires.
# Try it: bin/gangway job run examples/velocity-rules.yaml --input examples/purchases.jsonl
name: velocity-rules

source:
  topic: purchases
  format: json
  event_time: time

deduplicate:
  key: [acquirer, trace]
  retention: 7d

windows:
  - output: card-burst
    key: pan
    sizes: [1m]
    slide: 1ms
    having: count_1m > 5

  - output: daily-spend
    key: pan
    sizes: [1d]
    slide: 1ms
    where: status = 'approved'
    aggregates: [{name: spent, function: sum, field: amount, scale: 2}]
    having: spent_1d > 2000

  - output: calendar-month-spend
    key: [pan, MONTH(time) AS month]
    sizes: [31d]
    slide: 1ms
    where: status = 'approved'
    aggregates: [{name: spent, function: sum, field: amount, scale: 2}]
    having: spent_31d > 10000

  - output: retries-at-a-merchant
    key: [pan, merchant]
    sizes: [30d]
    slide: 1ms
    where: status = 'declined'
    having: count_30d > 15

  - output: merchant-decline-ratio
    key: merchant
    sizes: [1h]
    slide: 1ms
    aggregates: [{name: declines, function: count, where: status = 'declined'}]
    having: count_1h >= 10 AND declines_1h / count_1h > 0.3

  - output: cards-per-device
    key: device
    sizes: [1d]
    slide: 1ms
    aggregates: [{name: cards, function: count_distinct, field: pan}]
    having: cards_1d > 3

  - output: countries-per-card
    key: pan
    sizes: [1h]
    slide: 1ms
    aggregates: [{name: countries, function: count_distinct, field: country}]
    having: countries_1h > 2

  - output: bin-attack
    key:
      - SUBSTRING(pan, 1, 6) AS bin
      - merchant
    sizes: [1h]
    slide: 1ms
    where: amount < 5
    aggregates: [{name: cards, function: count_distinct, field: pan}]
    having: cards_1h > 10

  - output: cash-at-night
    key: pan
    sizes: [5h]
    slide: 1ms
    where: mcc LIKE '60__' AND HOUR(time) < 5 AND amount % 10 = 0
    having: count_5h > 2

  - output: rapid-repeat
    key: pan
    sizes: [5s]
    slide: 1ms
    aggregates: [{name: gap, function: time_since_previous}]
    having: gap_5s IS NOT NULL

  - output: country-change
    key: pan
    sizes: [1h]
    slide: 1ms
    aggregates: [{name: previous_country, function: previous, field: country}]
    include: [trace, country]
    having: country <> previous_country_1h

  - output: small-then-large
    key: pan
    sizes: [1h]
    slide: 1ms
    aggregates: [{name: previous_amount, function: previous, field: amount, scale: 2}]
    include: [trace, amount]
    having: previous_amount_1h < 2 AND amount > 200

  - output: large-at-a-new-merchant
    key: [pan, merchant]
    sizes: [30d]
    slide: 1ms
    aggregates: [{name: visits, function: count, exclude_current: true}]
    include: [trace, amount]
    having: visits_30d = 0 AND amount > 400

  - output: above-average
    key: pan
    sizes: [30d]
    slide: 1ms
    aggregates: [{name: mean, function: avg, field: amount, scale: 2, exclude_current: true}]
    include: [trace, amount]
    having: amount > 3 * mean_30d

  - output: outlier
    key: pan
    sizes: [30d]
    slide: 1ms
    aggregates:
      - {name: mean, function: avg, field: amount, scale: 2, exclude_current: true}
      - {name: spread, function: stddev, field: amount, scale: 2, exclude_current: true}
    include: [trace, amount]
    having: (amount - mean_30d) / NULLIF(spread_30d, 0) > 4
