"""Apache Kafka, Flink and Kafka Streams on loopback, for comparisons."""
