# RST-500: a restore finalized a mixed cluster by itself (fixed)

**Found by** a model tester of upgrades. After a start with an empty store and a restore, the level rose without `upgrade finalize`, and every switch of 0.2.1 was refused.

**Cause.** The empty store had raised an idle switch, so its `Hello` had the higher level. The restored store lowered the switch, but kept that `Hello`, and believed it once the switch had an endpoint.

**Fix.** A `Hello` proves a level only if its own message reported endpoints, or it has this store's registration.

Testing the endpoints' versions instead would have needed no new field, but fails at the next rebuild, which makes every version an earlier one.

**Cost.** None.

**Test.** `FeatureLevelTest.AnOutdatedHelloDoesNotRaiseTheLevelOnceItsSwitchHasAnEndpoint` fails without the fix.
