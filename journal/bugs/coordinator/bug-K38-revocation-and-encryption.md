# K38: a revoked certificate was accepted, and data is not encrypted at rest (encryption is left to the volume)

**Found by** models that read the code.

**Cause.** Netty's PEM parser skips every block that is no certificate. So an operator who appended a CRL to the CA file got no error, and the revoked certificate kept its roles.

**Fix.** `RevocationChecker` applies those CRLs to the validated chain, on every port and in the commands. A file without one gets the same trust manager as before. An invalid CRL stops the start, with the cause.

**Rejected.** The JDK's own checker needs a current CRL of every authority. Nodes read their files only when they start, so the whole cluster would stop connecting at `nextUpdate`.

**Test.** `MutualTlsTest.refusesACertificateThatItsAuthorityHasRevoked` was the expected failure.

| other part | why it stays |
|---|---|
| no encryption at rest | A node restarts unattended with only its configuration and its disks. Any default key would be on those disks, and protect against nobody who can read the data. The TLS key is optional and is replaced at each renewal, which would lose the data. A fix needs an external key service, which is a feature. An encrypted volume covers a lost disk. `ProducerTest.storesNoValueAsPlaintext` is the expected failure |
| a plain `consume` reads the input | 0.4.0 documents it as "reading every topic", so narrowing it stops consumers that follow the docs. `consume:TOPIC` is the narrow role |
| every role sees job files and schemas | documented for `monitor`, which every role includes. `topic produce` and `topic consume` need the schema. A registry URL with credentials is refused, so job files contain none |
| each `OU` of a multi-valued RDN counts | such an RDN is an unordered set, so it has no first value, and cert-manager writes all units in one. The cluster's authority has signed each of them |

**What the first fix missed.** A model tester showed that `topic produce` and `topic consume` still trusted a revoked log node, since Kafka's trust store skips CRLs too. They and the bridges now use the
commands' own TLS context (`KafkaSslEngineFactory`, `MutualTlsTest.kafkaClientRefusesARevokedNode`).
