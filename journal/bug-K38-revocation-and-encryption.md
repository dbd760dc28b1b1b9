# K38: no certificate can be revoked, and data is not encrypted at rest (open)

It was known from reading the code. Neither default is a serious hole, so both stay:

- Neither admits anyone by itself. The first needs a stolen key or a client that has lost its rights, and the second needs the node's user, root or its disk. Apache Kafka has the same two defaults.
- Access can be withdrawn without an outage, by [rotating the authority](../docs/security.md#expiry). Short-lived certificates bound the exposure until then.
- Data directories are readable only by the node's user. A key that the node reads by itself would be open to the same people, so encryption helps only against a lost disk, which an encrypted volume covers.

A revocation list or a key service would change no default: each protects only an operator who sets it up.

The other parts of K38 are documented permissions: a plain `consume` reads every topic, every role sees job files and schemas, and each `OU` of a multi-valued RDN counts. The cluster's own authority grants all of them.

**Tests.** `MutualTlsTest.refusesACertificateThatItsAuthorityHasRevoked` and `ProducerTest.storesNoValueAsPlaintext` are the expected failures.
