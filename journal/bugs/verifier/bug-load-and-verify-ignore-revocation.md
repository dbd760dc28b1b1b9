# `load` and `verify` exchanged records with a revoked log node

**Found by** a model tester, who read it from the code. On a real coordinator and log node, `load` had all 100 records acknowledged by the revoked node.

**Cause.** Both commands take Kafka client properties, and Kafka's PEM trust store reads only certificates.

**Fix.** Every client of the verifier uses `CrlSslEngineFactory`, which applies the CRLs in `ssl.truststore.certificates` or in a PEM `ssl.truststore.location`. Without a CRL it returns Kafka's own engine. The verifier depends on no engine module, so it cannot use `RevocationChecker`.

**Failed.** `DefaultSslEngineFactory.getTrustManagers` is protected, but its parameter's type is package-private, so no subclass outside Kafka can override it.

**Test.** `ClientRevocationTest`; four of its six cases fail without the fix.
