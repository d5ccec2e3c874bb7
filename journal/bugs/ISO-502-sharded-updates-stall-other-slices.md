# ISO-502: updates of a sharded load balancer stall other slices

**Found by** a model tester of stress.

**How it showed.** With 64 services in 16 shards and 4 updates per second, another slice's repair took 17 to 52 s, and it lost up to 86,297 packets.

**Cause.** A switch built the same 64 Maglev tables for each of its 12 replicas, on the control thread.

**Fix.** The shards and versions of a vswitch share a compiled firewall or load balancer whose settings are equal. In one run of the tester's script, the repair took 0.7 s and no packet was lost.

**What remains (inferred).** Compilation is still on the control thread, in the order of arrival, so many different large functions can delay other slices.

**Cost.** A switch keeps the encoding of each such function once more.

**Test.** `SurvivingStateTest.ShardsAndVersionsShareTheCompiledFunctionsThatAreEqual`. It uses the new cache, so it cannot run without the fix.
