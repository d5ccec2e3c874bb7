# REP-501: with two racks, a repair left the primary and a backup in one (fixed)

**Found by** a model tester of sites. After a failover the vswitch was `protected`, but the loss of its primary's rack left it `unavailable`.

**Cause.** A repair required every healthy backup, whatever its rack.

**Fix.** A backup in the primary's rack is no longer required. The placement already reuses a copy unless a new one lowers the rack risk.

A first version also started a repair whenever an elected primary shared a rack with one backup. It began before the former primary counted as failed, kept that dead member, and aborted.
It is not needed either: a former primary that lives gets its role back, and a dead one causes a repair.

A recovery from a survivor still kept every fenced member that returned, with the same result. It now resumes without a member of the survivor's rack if one of another rack
has returned too, and the next repair chooses the second backup. That costs one copy, during which the vswitch has one backup. This case was shown only with fake switches.

**Cost.** With two racks, the repair after a failover copies to two learners instead of one.

**Tests.** `RacksTest.WithTwoRacksThePrimaryIsAloneAfterAFailover` and `WithTwoRacksThePrimaryIsAloneAfterARecovery` fail without the fix.
