# MOV-14: losses that were never explained (open)

**Found by** [the simulator](../simulator-findings-v2.md), [the audit](../audit.md) and the runs on [separate machines](../separate-machines.md).

None has been replayed, so no cause is known and no test shows them. A seed replays only on its own commit.
