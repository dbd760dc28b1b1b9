# F101: `topic produce --input` failed on a pipe

**Found by** a model tester: `--input <(zcat FILE)` ended with "Illegal seek".

**Cause.** The stream of `Files.newInputStream` seeks in `available()`. `job run` had its own way round that.

**Fix.** Both use `TextInput.openFile`.

**Test.** `TopicStreamsTest.producesFromAPipeThatIsNamedAsAFile`.
