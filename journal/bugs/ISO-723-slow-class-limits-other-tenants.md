# ISO-723: a tenant that filled its own `htb` class slowed another tenant's VXLAN egress

**Found by** a model tester of isolation. It is a regression of [ISO-508](ISO-508-bulk-tenants-starve-egress.md).

**Symptom.** Beside a full class of 0.5 Mbit/s, a tenant with a class of 10 Mbit/s got 1.9 Mbit/s without end, and counted `queue_full`.

**Cause.** The slow tenant halved the common window to its minimum. The other then waited up to 60 ms for the slow one's datagrams after each of its small shares.
Those rounds were meant to protect against CoDel, which they [do not](GW-533-fq-codel-drops-egress.md).

**Fix.** There are no rounds. A sender none of whose datagrams leaves while another sends and drains is in a slower class. It takes no part of the window, and its delay lowers only a cap of its own.

**Cost.** One more `ioctl` for each sender that may have been overtaken, at the end of a wait.

**Test.** `ClassTest.FullClassesDoNotSlowAnother`, in a model of the qdisc. With FIFO leaves the former code fails three of its six cases, though not the one with the tester's rates. The tester's script gets 8.0 of 8.0 Mbit/s.
