# G16: a padded Avro decimal was looked up as 0

**Found by** a model tester: `counts:00000000000003e9` gave 0, and `counts:03e9` gave 5.

**Cause.** `KeyParser` had its own copy of the decoder's rules for keys, without the removal of sign bytes.

**Fix.** Both use `AvroKeyReader`. Two more texts were answered for another key, and are now refused: `-42` as the bytes `42`, and a part with an unpaired surrogate as `?`.

**Test.** `KeyParserTest.eventAndLookupHaveOneKeyForEachSpelling` decodes generated events of each type, and looks them up by their own spelling and by their record key.
