"""Apache Kafka and the peer engines on loopback, for comparisons."""
