# A bridge exited if Kafka's name did not resolve when a session started

**Found by** a model tester: a running import exited with "No resolvable bootstrap urls".

**Cause.** Each session creates new clients. Kafka's clients report an unresolvable name as a `ConfigException`, which `Sessions` counted as permanent.

**Fix.** `Sessions` retries that error. At the bridge's start it is still a usage error, since the name is then probably misspelled.

**Test.** `SessionsTest`, which also notices if a newer Kafka client changes the message.
