# MOV-33: a slice is `protected` while no successor could rebuild its outputs

**Found by** a model tester of the clients' record, as a lead.

**Symptom.** A router with backups 200 ms away holds a committed backlog for a slow client. An update gives the input attachment another gateway, the slice reports `protected`, and the primary is killed at once.
Of 40,000 packets, 3,039 and 4,458 were lost in two runs, and none in one run without the update.

**Cause.** The input of those outputs is gone, and the primary has not yet logged them literally. Health ignores that, and `ReplicaStatus.is_settled` stays true for the rest of a term.

**Fix.** A primary reports `has_unprotected_outputs` from the removal or reset of a link until it has logged its retained outputs. The vswitch is `degraded` meanwhile, so `apply --wait` waits.

**What remains.** A crash in that window still loses those packets. Only the answer is right now: the update itself takes effect before the outputs are logged.

**Cost.** A vswitch under traffic is briefly `degraded` after a change of a link or of its gateway.

**Test.** `RepairProgress.IsProtectedOnlyOnceTheOutputsOfARestartedGatewayAreLogged`. A first version with a slow local network passed without the fix.
The tester's script held in three of three runs.
