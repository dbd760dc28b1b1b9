# G80: the HTTP API refused every `spec` of 0.5.0, without an upgrade step

**Found by** a model tester.

**Cause.** Release 0.6.0 removed `legacy_stages`, and requests may have no unknown field.

**Fix.** The changelog of 0.6.0 and the error name the step. No code reads that release's form, so the request is still refused. `AdminJsonTest` pins the request of 0.6.0, so that it cannot happen again unnoticed.

**Test.** `AdminHttpServerTest.refusalOfASpecOfRelease050NamesTheUpgradeStep`. It replaces an expected failure that asked for status 200.
