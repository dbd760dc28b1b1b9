# `verify` had no timeout for the body of a registry's response

**Found by** a fixer, who looked for the mistakes of the engine's registry client in the verifier's. Shown with a mock that sends the headers and one byte.

**Cause.** `HttpRequest.timeout` ends with the headers.

**Fix.** `RegistrySchemas` applies its 30 s to the whole response, and cancels the request.

**Test.** `RegistrySchemasTest.incompleteBodyEndsAtTheTimeout`.
