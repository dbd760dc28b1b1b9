# G87: the refusal of Avro's JSON encoding named no cause

**Found by** a model tester: `"mcc": {"string": "5411"}` gave "expected null or string".

**Cause.** A union's error listed only its branches.

**Fix.** If no branch holds an object whose only member is named after a branch, the message names that encoding and the bare form. Accepting it was rejected: it writes bytes and decimals as code points, so `"12"` would be misread silently.

**Test.** `RunCommandTest.namesAvrosJsonEncodingAsTheCause`.
