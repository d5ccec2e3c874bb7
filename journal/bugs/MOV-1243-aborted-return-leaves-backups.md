# MOV-1243: after concurrent returns exceeded a link, a rebalance left backups in the other site (fixed)

**Found by** a model tester of operations.

**Symptom.** Three slices of 6 Mbit/s returned over 14 Mbit/s. After an abort, the next plan moved only the primary to a site of four switches, and the rebalance succeeded. With three switches, it never tried again.

**Cause.** A plan avoids all new members of an aborted move, also if the link between the sites was too narrow for the concurrent moves. A return never uses an avoided switch. The verdict read only each vswitch's last move.

**Fix.** If a return between sites fails its proof and too few other switches remain, the next plan avoids only its primary. If that leaves too few as well, it avoids none, once since the last commit.
A later return that leaves more backups in other sites no longer hides the abort, so the operation fails and names it.

Never avoiding a switch for a first failure was rejected: a home switch with a narrow link would fail twice, which [moves the slice back](MOV-340-failed-move-leaves-a-slice-across-a-link.md).

**Second fix.** The stricter verdict failed `site-evacuation-faults` in CI: after one target's crash, the plan avoided three of the site's four switches, and only the primaries returned. That scenario had passed because it counts no backups.
The rule now holds for every abort of a return between sites, and avoids only the failed switch if the abort names one. The test of the verdict had used a passing fault, after which all replicas now return. Its first replacement returned nothing at all, as its reviewer showed (TST-1482), so `AReturnFailsOnlyIfItLeavesABackupBehind` loses one home switch.

**Cost.** One more attempt in a small site.

**What remains.** After repeated aborts, a primary can still return without its backups, until the next rebalance. Before the second fix, the tester's script ended so, with a failed operation, in 1 of 5 runs with four switches, whose aborts were not recorded. It passed its one run with three.

**Tests.** `SmallSiteReturnTest.*` fail without the fix, except the second with three switches.
