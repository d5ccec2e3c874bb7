# SEC-10: a revoked primary keeps its slices

**Found by** a model tester of access control, at 7ed4113.

**How it showed.** A revoked switch that kept running stayed the primary, and `drain` and `rotate-key` timed out.

**Cause.** A move needs the primary's connection to a controller, and the backups, which still hear it, have no reason to elect. The rotation waits for every named member.

**Fix.** When no controller has reached a drained primary for 3.5 s, the controller runs the recovery of a set without a majority. The backups' answers cover every commit,
and the neighbors ignore the former epoch, so nothing waits for the revoked switch. The recovery does not start if its survivor is cut off from a sender.

The first guess was that this needs a new message between switches. Two such designs were dropped unbuilt: a request to transfer waits for the revoked party, and
backups that refuse to follow it cannot elect in a set of two.

**Cost.** Traffic pauses as in a recovery: under 200 ms in the simulator, with one or two backups. A revoked gateway's attachments still cannot move; stop it, so that a standby takes over.

**Tests.** `Survivor.DrainDeposesAPrimaryThatNoControllerReaches` fails without the fix. tests/security/test_revoked_primary.py drains a revoked primary on real processes.
The tester's script held in five of five runs.
