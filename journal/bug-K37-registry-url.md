# K37: a job's registry URL directs the coordinators' requests (open)

It was known from reading the code. The default is not a serious hole, and stays:

- Submitting a job needs `admin` or `node`, which can already read and delete all data. Without TLS, a node listens only on loopback unless it is given `--insecure`.
- The URL can have no query, fragment or escape, so every request ends in a path of the registry's API. Redirects are not followed.
- A failure discloses its status and numeric error code, but no body. Credentials go only to the URL that the operator has listed with them.

An admin can still probe which ports a coordinator reaches. A mandatory allow list would stop every existing job with a registry at the upgrade, and an optional one is a feature.
Restrict the coordinators' outbound connections where admins are not trusted with their network.

**Tests.** `RegistryRequestsTest` checks the path, the redirect and the body against a mock on loopback, and has the expected failure.
