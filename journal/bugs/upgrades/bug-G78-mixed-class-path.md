# G78: the documented installation mixed two releases

**Found by** a model tester: unpacked over 0.5.0, a node of 0.6.0 died with `NoSuchMethodError`.

**Cause.** The jars have versions in their names, and the launcher loaded all of `lib`.

**Fix.** The archive has its jars in `lib/VERSION`, and a link `lib/current`. A list of jars would have fixed the upgrade, but not the way back, since the launcher of 0.6.0 loads all of `lib`.
Unpacking also no longer replaces a jar of a running node, or leaves an outdated class data archive in use.

**Test.** `ReleaseArchiveTest.sharesNoClassPathWithAnotherRelease`.
