# card-velocity.yaml for one small host: fewer tasks, and the default max_out_of_orderness.
name: card-velocity
parallelism: 2

source:
  topic: authorizations
  format: avro                # or json, which needs no schema
  schema: authorization.avsc  # relative to this file
  event_time: event_time

deduplicate:
  key: event_id
  retention: 5m
  output: unique-authorizations

windows:
  - key: card_id
    sizes: [10s, 60s]
    slide: 1ms
    emit: on_event
    output: card-counts
  - key: merchant_id
    sizes: [10s, 60s]
    slide: 100ms
    emit: on_event
    output: merchant-counts

exceptions:
  output: authorization-exceptions
