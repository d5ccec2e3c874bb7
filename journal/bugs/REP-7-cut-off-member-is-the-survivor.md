# REP-7: with `backups: 1`, the cut-off member becomes the survivor

**Found by** model testers of the clients' record and of replication.

**How it showed.** One host of a chain of three lost its tunnels and kept its controller connections. It became the middle vswitch's survivor, and traffic stopped for the whole cut.

**Cause.** The first answer to the fence sufficed. Senders on the members' own switches cannot tell which member is isolated, and the middle vswitch had no others.
Nothing replaced a survivor whose copies all failed.

**Fix.**

- The controller waits up to 300 ms for the answer of every responsive member.
- Without other senders, the slice's gateways decide which member is isolated.
- After two failed copies, the other member replaces the primary or the survivor, if it is a valid survivor. Each successor gets more attempts than all its predecessors together.
  With a fixed number, each member could try the same unreachable spares for ever.

**A failed attempt.** Counting failed copies did not suffice on real processes. The isolated survivor had known broken paths to every spare, so no copy started and none failed.
A stopped vswitch now tries a suspected switch as a last resort, provided that it still reports to the controller. Without that proviso it tried a dead one, and an outage in the simulator exceeded its limit of 2.5 s.

**Cost.** A member that has just stalled can delay a recovery by 300 ms.

**Tests.** `Survivor.ChainLeavesTheIsolatedSwitchOfAllItsPrimaries` and `Survivor.IsolatedBackupDoesNotDeposeItsPrimary` delayed packets for the whole cut of 20 s without the fix.
`ProtectionTest.PrimaryWithBrokenPathsToEverySpareIsReplaced` fails without the last resort.
