# RST-27: each page of a read cost a round trip between controllers

**Found by** a model tester of the changes to the store. The fix of RST-11 had caused it.

**Symptom.** With controllers 40 ms apart and a store of 293 KB, a backup took 18.8 s instead of 0.3, and a restarted controller served
after 60 s instead of 1.9.

**Cause.** A read had up to 512 pages, and each was linearizable.

**Fix.** The pages have a fixed revision, which a linearizable request has determined, so they are serializable. A page that fails is
repeated as a linearizable one, because the member may lag behind that revision.

**Cost.** A read from a silent member fails one timeout later.

**Test.** `LargeStoreTest.PagesNeedAMajorityOnlyAtALaggingMember`.
