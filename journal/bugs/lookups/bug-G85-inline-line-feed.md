# G85: an inline command that ended with a line feed closed the connection

**Found by** a model tester: `echo PING | nc HOST PORT` got a protocol error.

**Cause.** Netty's `RedisDecoder` requires CR LF, and quotes were not interpreted.

**Fix.** `RedisCommandReader` decodes the two forms of a command itself, in place of assembling Netty's parts. A handler in front of that decoder was no option: it cannot know where a command begins.

**Tests.** `RedisCommandReaderTest` and `LookupServerTest.inlineCommandMayEndWithALineFeed`.
