name: job
parallelism: 2
source: {topic: events, format: json, event_time: time}
deduplicate: {key: id, retention: 5m, output: unique, output_retention: 1h}
windows:
  - key: [card, merchant]
    sizes: [10s]
    slide: 1ms
    where: amount > 1
    aggregates: [{name: spent, function: sum, field: amount}]
    include: [id]
    having: count_10s > 2
    output: counts
