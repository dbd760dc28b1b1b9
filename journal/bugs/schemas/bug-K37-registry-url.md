# K37: a job's registry URL directs the coordinators' requests (open in part)

**Status.** [A48](bug-A48-registry-port-disclosure.md) has since concealed which ports answer. What stays open is [specified behaviour](../../../docs/schema-registry.md#credentials-and-tls).

**Found by** models that read the code. The first review called the default harmless: only `admin` submits jobs, and "a failure discloses no body". That was a wrong guess, since it tried only a valid HTTP server.
Mocks on loopback showed four holes.

| part | before | now |
|---|---|---|
| a server that does not speak valid HTTP | the JDK's exception quotes its first line or a header, and `job status` showed that to every role | only the exception's class, except for failures of TCP and TLS |
| a large body | buffered without a limit, in a process that exits when its heap is full | the connection closes at 8 MiB |
| an endless body | the call timed out, but the download continued, and each retry added one | the timeout cancels it |
| link-local addresses, where clouds serve credentials | requested | refused after resolving the name, unless the credentials file lists the URL |
| redirects, query, fragment, escapes | not followed, or invalid | unchanged |
| a path prefix, also with `..` | allowed | unchanged: registries behind a proxy need a prefix, and `..` reaches nothing that another prefix would not |

**What stays open.** An admin still learns whether a port answers, and with which status.

- Loopback and private addresses cannot be refused: registries are there, as in every test. `0.0.0.0` reaches only what loopback does, and TCP connects to no multicast address.
- Only a request tells a registry from another server. Requiring a line in the credentials file for every URL would stop each job of 0.4.0 whose registry needs no password.
- Hiding the status and the TCP failure would break the documented "`job status` gives the cause".
- The HTTP client of JDK 17 resolves the name itself. It shares the JVM's DNS cache with the check, but an entry can expire between the two. A proxy also resolves by itself.

Restrict the coordinators' outbound connections where admins are not trusted with their network.

**Tests.** `RegistryRequestsTest`: nine cases fail without the fixes, and one is the expected failure. The link-local cases replace the check's resolver, so their requests go only to the mock.

## The first limit was too weak

A model tester sent 8 MiB of nested JSON arrays, whose tree ended two coordinators with 384 MiB of heap. An answer now has at most 50,000 tokens, a schema with its references has 2 MiB, and one schema is parsed at a time.
A line with only a URL now lists it too. `RegistryRequestsTest.largeJsonTreeIsNotBuilt` is the test. Metadata services at addresses that are not link-local remain reachable.
