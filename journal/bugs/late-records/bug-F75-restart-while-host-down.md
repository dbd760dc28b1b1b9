# F75: while a host was down, each restart of another node stopped results for 75 s

**Found by** a model tester.

**Cause and fix.** A starting node dated the silence of the absent host from its own start, and told the others. It now adopts their start time, or their knowledge that the process had ended: see
[F74](bug-F74-silence-identity.md). Trusting the topology's `alive` flag was rejected, since a host that lost power a second ago is not alive either.

**Result.** The stall was 2.5 s, in one run.

**Test.** `FaultEventsTest.startingNodeAdoptsWhatItsPeersKnowAboutAHostThatIsDown`.
