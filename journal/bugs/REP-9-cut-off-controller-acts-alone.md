# REP-9: a controller that is cut off from switches acts on its own view

**Found by** a model tester of operations.

**How it showed.** One controller reached the store but not the switches. It restarted vswitches empty although a replica survived, aborted every copy after 10 s,
deleted a connected switch, confirmed an empty rebalance and fenced a protected vswitch.

**Cause.** Each replica knew only its own connections, and any replica may take any step.

**Fix.** Each replica writes the switches that it does not reach into its barrier record. A step that discards state or aborts a copy is left to a live replica that reaches the switches concerned.
A replica that has reached a strict subset of another's switches for 1 s plans nothing. Requests that depend on the missing reports get 503, so that a client tries the next controller.
An older controller overwrites its record with an empty one, and is then ignored.

**Cost.** One store write for each replica when its connections change. A forced recovery waits while each of two remaining replicas is reached only by a different controller.
An older controller in a rolling upgrade still acts alone.

**Tests.** Three `PartialViewTest` cases fail without the fix. The fourth checks that a stopped controller's record blocks nothing.
