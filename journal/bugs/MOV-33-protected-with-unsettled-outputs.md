# MOV-33: a slice is `protected` while no successor could rebuild its outputs

**Fixed.**

**Found by** a model tester of the clients' record, as a lead.

**Symptom.** A router with backups 200 ms away holds a committed backlog for a slow client. An update gives the input attachment another gateway, the slice reports `protected`, and the primary is killed at once.
Of 40,000 packets, 3,039 and 4,458 were lost in two runs, and none in one run without the update.

**Cause.** The input of those outputs is gone, and the primary has not yet logged them literally. Health ignores that, and `ReplicaStatus.is_settled` stays true for the rest of a term.

**Fix.** A primary reports `has_unprotected_outputs` from the removal or reset of a link until it has logged its retained outputs. The vswitch is `degraded` meanwhile, so `apply --wait` waits.

That made only the answer right, and a crash in the window still lost the packets. The controller now sends a `LinkClosure` before it commits such an update.
The primary logs the outputs of that link's input literally, and the request waits for its report.

Letting the former sender keep its input was not built: a deleted vswitch could not rebuild that input after a failover of its own.

**Cost.** The request waits for the copy, 2 s in the tester's case, and fails after 8 s. The vswitch is still `degraded` while it copies the same outputs again after the update.
A controller or primary of 0.2.0 does not wait.

**Tests.** `LinkClosure.*`. Without the wait, `PrecedesAChangeOfTheGateway` loses 863 of 901 packets, and none without the crash.
Its first version left input in the link, which the update rightly discards, and so proved nothing.
A kill right after the request lost 5,644 of 40,000 packets with ebb3eb9 and none with the fix, in one run each.
`RepairProgress.IsProtectedOnlyOnceTheOutputsOfARestartedGatewayAreLogged`. A first version with a slow local network passed without the fix.
The tester's script held in three of three runs.
