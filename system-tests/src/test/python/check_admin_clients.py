"""Usage: check_admin_clients.py LIBRARY BOOTSTRAP_SERVERS

Two admin clients of one library stay connected and take turns. They recreate one topic, and reset and delete one group
after its consumer has closed. The script retries nothing.
"""

import asyncio
import sys

import confluent_kafka
import confluent_kafka.admin

LIBRARY, SERVERS = sys.argv[1:]
NAME = LIBRARY
TURN_COUNT = 4


class ConfluentAdmin:
    def __init__(self) -> None:
        self.client = confluent_kafka.admin.AdminClient({"bootstrap.servers": SERVERS})
        self.client.list_topics(timeout=30)

    def create_topic(self) -> None:
        self.client.create_topics([confluent_kafka.admin.NewTopic(NAME, 1)])[NAME].result()

    def delete_topic(self) -> None:
        self.client.delete_topics([NAME])[NAME].result()

    def reset_offset(self, offset: int) -> None:
        partitions = [confluent_kafka.TopicPartition(NAME, 0, offset)]
        request = confluent_kafka.ConsumerGroupTopicPartitions(NAME, partitions)
        result = self.client.alter_consumer_group_offsets([request])[NAME].result()
        assert result.topic_partitions[0].error is None, result.topic_partitions

    def delete_group(self) -> None:
        self.client.delete_consumer_groups([NAME])[NAME].result()


class KafkaPythonAdmin:
    def __init__(self) -> None:
        import kafka.admin

        self.module = kafka.admin
        self.client = kafka.admin.KafkaAdminClient(bootstrap_servers=SERVERS)

    def create_topic(self) -> None:
        self.client.create_topics([self.module.NewTopic(NAME, 1, 1)])

    def delete_topic(self) -> None:
        self.client.delete_topics([NAME])

    def delete_group(self) -> None:
        [(_, error)] = self.client.delete_consumer_groups([NAME])
        assert error.errno == 0, error


class AiokafkaAdmin:
    """Its event loop runs in a thread, as it would keep running in an asynchronous program."""

    def __init__(self) -> None:
        import threading

        import aiokafka.admin

        self.module = aiokafka.admin
        self.loop = asyncio.new_event_loop()
        threading.Thread(target=self.loop.run_forever, daemon=True).start()
        self.client = self.run_coroutine(self.start_client())

    async def start_client(self):
        client = self.module.AIOKafkaAdminClient(bootstrap_servers=SERVERS)
        await client.start()
        return client

    def run_coroutine(self, coroutine):
        return asyncio.run_coroutine_threadsafe(coroutine, self.loop).result()

    def create_topic(self) -> None:
        response = self.run_coroutine(self.client.create_topics([self.module.NewTopic(NAME, 1, 1)]))
        assert response.topic_errors[0][1] == 0, response

    def delete_topic(self) -> None:
        response = self.run_coroutine(self.client.delete_topics([NAME]))
        assert response.topic_error_codes[0][1] == 0, response


def commit_as_member() -> None:
    consumer = confluent_kafka.Consumer({"bootstrap.servers": SERVERS, "group.id": NAME})
    consumer.subscribe([NAME])
    while not consumer.assignment():
        consumer.poll(0.05)
    consumer.commit(offsets=[confluent_kafka.TopicPartition(NAME, 0, 100)], asynchronous=False)
    consumer.close()


admin_class = {"confluent-kafka": ConfluentAdmin, "kafka-python": KafkaPythonAdmin, "aiokafka": AiokafkaAdmin}[LIBRARY]
admins = [admin_class(), admin_class()]
admins[1].create_topic()
for turn in range(TURN_COUNT):
    admins[turn % 2].delete_topic()
    admins[turn % 2].create_topic()
if LIBRARY == "kafka-python":
    KafkaPythonAdmin().client.delete_topics([NAME])
    KafkaPythonAdmin().create_topic()
if hasattr(admin_class, "delete_group"):
    for admin in admins:
        commit_as_member()
        if hasattr(admin_class, "reset_offset"):
            for turn in range(TURN_COUNT):
                admins[turn % 2].reset_offset(TURN_COUNT - turn)
        admin.delete_group()
