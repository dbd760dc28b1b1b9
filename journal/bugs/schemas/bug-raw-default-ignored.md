# A changed default of a raw Avro schema was ignored

**Found by** reading the code. `job update` and `topic alter` succeeded, and the job kept counting the records that end before the field under the former default.

**Cause.** The schemas were compared by names and types, and the job took only the appended fields.

**Fix.** Both commands refuse the change, as the manual says of every change but an appended field. Only the defaults of the optional fields at the end count, since no other applies to a raw datum.
A job may still be submitted with another default than its topic's. An update that appends a field no longer copies that default to the topic.

**Tests.** `SchemaChangeTest.refusesADefaultThatTheJobWouldIgnore` and `jobAndTopicKeepTheirOwnDefaultsWhileFieldsAreAppended`.
