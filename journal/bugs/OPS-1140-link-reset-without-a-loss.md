# OPS-1140: `link_reset` counted drops without a loss (fixed for a primary that reaches a neighbor)

**Found by** two model testers of the client record. One run counted 3 and another 4, although every tracked packet arrived. Both had a drain of a disconnected switch; the second also had cut control connections, kills and lossless updates.
Six reruns, two with the same seed, did not repeat it.

**Cause.** A drain deposes a disconnected primary by a recovery. The fenced backups ignore it, so it keeps its role and its unacknowledged outputs, which the survivor delivers.
If an update or a merge removes the vswitch before that switch reconnects, the switch learns only of the deletion, and counts those outputs.

The simulator shows this with 3 drops. That the testers' runs had this cause is inferred from their drains and counts.

**Fix.** A primary counts no `link_reset` once its switch knows of a later view of the vswitch. A deposed primary announces itself to its neighbors every second, and one that knows of a later epoch now answers with that location.
The answer is an ordinary redirect, which earlier releases accept and do not send.

**Cost.** One message for each such announcement.

**A wrong guess.** The first scenario counted nothing. A cut only delays the simulator's control messages, so the fence still arrived before the deletion. The test closes the connections, as a real timeout does.

**What remains.** A deposed primary whose tunnels are cut too, or that learns of the deletion within a second of its deposition, cannot tell that it has a successor.
The controllers cannot either, since the vswitch's record is gone. Counting nothing without a majority would hide the real drops of `apply --allow-packet-loss`, which is meant for such a vswitch.

**Tests.** `DeposedPrimary.CountsNoDropAtTheDeletionOfItsVSwitch` fails without the fix. `DeposedPrimary.KnownBugCountsDropsWhileItsTunnelsAreCut` expects the remainder.
