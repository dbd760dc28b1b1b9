"""Usage: check_client.py LIBRARY BOOTSTRAP_SERVERS

Lists topics, produces to the topic `events`, consumes it in a group, and lists that group, with one client library.
"""

import asyncio
import sys

VALUES = [f"value {index}".encode() for index in range(100)]


def check_aiokafka(servers: str) -> None:
    from aiokafka import AIOKafkaConsumer, AIOKafkaProducer, TopicPartition
    from aiokafka.admin import AIOKafkaAdminClient

    async def run_checks() -> None:
        async with AIOKafkaProducer(bootstrap_servers=servers, enable_idempotence=True) as producer:
            for value in VALUES:
                await producer.send("events", value)
        async with AIOKafkaConsumer(
            "events", bootstrap_servers=servers, group_id="group", auto_offset_reset="earliest"
        ) as consumer:
            assert [(await consumer.getone()).value for _ in VALUES] == VALUES
            await consumer.commit()
            assert await consumer.committed(TopicPartition("events", 0)) == len(VALUES)
        admin = AIOKafkaAdminClient(bootstrap_servers=servers)
        await admin.start()
        assert await admin.list_topics() == ["events"]
        assert [group[0] for group in await admin.list_consumer_groups()] == ["group"]
        await admin.close()

    asyncio.run(run_checks())


def check_kafka_python(servers: str) -> None:
    from kafka import KafkaAdminClient, KafkaConsumer, KafkaProducer, TopicPartition

    admin = KafkaAdminClient(bootstrap_servers=servers)
    assert admin.list_topics() == ["events"]
    assert len(admin.describe_cluster()["brokers"]) == 3
    producer = KafkaProducer(bootstrap_servers=servers, compression_type="gzip")
    for value in VALUES:
        producer.send("events", value)
    producer.close()
    consumer = KafkaConsumer("events", bootstrap_servers=servers, group_id="group", auto_offset_reset="earliest")
    assert [next(consumer).value for _ in VALUES] == VALUES
    assert len(admin.describe_consumer_groups(["group"])[0].members) == 1
    consumer.close()
    assert admin.list_consumer_group_offsets("group")[TopicPartition("events", 0)].offset == len(VALUES)
    assert [group[0] for group in admin.list_consumer_groups()] == ["group"]
    admin.delete_consumer_groups(["group"])
    assert admin.list_consumer_groups() == []


def check_confluent_kafka(servers: str) -> None:
    from confluent_kafka import Consumer, Producer, TopicCollection, TopicPartition
    from confluent_kafka.admin import AdminClient

    config = {"bootstrap.servers": servers}
    admin = AdminClient(config)
    topics = admin.describe_topics(TopicCollection(["events"]), include_authorized_operations=True)
    assert "WRITE" in [operation.name for operation in topics["events"].result().authorized_operations]
    producer = Producer(config | {"enable.idempotence": True, "compression.type": "lz4"})
    for value in VALUES:
        producer.produce("events", value)
    assert producer.flush() == 0
    # The second consumer is the same static member, so it does not wait for the session of the first to expire.
    for expected in (VALUES[:50], VALUES[50:]):
        consumer = Consumer(config | {"group.id": "group", "group.instance.id": "a", "auto.offset.reset": "earliest"})
        consumer.subscribe(["events"])
        assert [consumer.poll().value() for _ in expected] == expected
        assert consumer.offsets_for_times([TopicPartition("events", 0, 1)])[0].offset == 0
        consumer.close()
    assert [group.group_id for group in admin.list_consumer_groups().result().valid] == ["group"]


CHECKS = {"aiokafka": check_aiokafka, "kafka-python": check_kafka_python, "confluent-kafka": check_confluent_kafka}
CHECKS[sys.argv[1]](sys.argv[2])
