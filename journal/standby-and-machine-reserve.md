# A consolidated site must survive the loss of a machine

**Problem.** Six switches were consolidated onto three, and one was killed. No backup was rebuilt, because standby
acted as a cordon, and a second crash lost state. Using running standby switches is not enough: they get powered off.

**Standby** is now a preference. A replica takes a standby switch before it takes headroom or leaves the site, and
the transaction that places it ends the standby. A named `move` is still refused. An operator may stop a switch just
as it is taken; that is the loss of one machine.

**The reserve.** Three conditions, per site: one machine more than a vswitch has replicas there; summed capacity
within `max_utilization` without the largest machine; and a simulated repair of each machine's loss that overloads no
switch. The sums alone miss anti-affinity and large replicas.

The first version packed evenly and added empty switches until the simulation passed. On 64 sites of 32 switches,
with replicas of up to half a switch, it used 5.4 to 7.1% more than the lower bound in five seeds, against a target of 5%.

| Attempt | Switches, first seed (5% above the bound is 815) |
|---|---|
| Even packing, then add spares | 826 |
| The simulation places the largest displaced load first, and separates the primary role from the new replica | 827: a wrong guess |
| Before adding a switch, empty one or two of those already kept | within 5% in all five seeds |

An even packing leaves many gaps that are too small. The same switches, with one empty, leave a large one.
On 20 small sites the planner keeps 106 switches, and CBC 103 under the first two conditions only.
`scenarios/ci/nightly.yaml` keeps 17 of 30, which is its bound; it kept 14 before.

While rewriting the search, the start at 1% above the bound was lost. One site of 20,480 switches then took 45 s
instead of 3.3 s.

**Limit.** The simulation gives the primary role to the best replica. An election does not know the loads, so a
switch can be hot until the [automatic spread](spreading.md) has moved the role.
