# RST-30: a deposed store raised its generation above its successor's

**Found by.** A model tester of the fixes to restores. The fix of RST-22 caused it.

**Symptom.** Two paused controllers resumed after a forced rebuild of the third. The two stores raised their generations
about once a second, and moves failed or stalled.

**Cause.** A restored store took every higher generation for a predecessor's, for its whole life.

**Fix.** Before an increase, the controller reads the vswitch records. If the store has written a placement since its last
loss of writes, it has been in service, so the higher generation is a successor's. It then logs that and keeps its own.

**Cost.** From the source: a store that is deposed before it confirms a vswitch can still raise its generation, and one
that confirms a vswitch before any switch reports its predecessor's generation no longer does.

**Test.** `test_deposed_store_keeps_its_generation`.
