# Packing a site

**Problem.** Consolidation must come within 5% of a bound that is a sum over 64 sites. A site needs 5
to 15 switches, so one spare switch per site would miss it. The problem is vector bin packing with
anti-affinity, and should also move little.

**Method.** Start at the bound. Keep the most loaded switches, spread over machines; place the
displaced replicas worst-fit decreasing, overloading if necessary; then remove the overload by moves
and exchanges, preferring replicas that move anyway. If that fails, add a switch. Worst fit was chosen
over best fit because the last vswitch needs room on three machines; best fit was not measured.

**Against CBC** (`OptimumTest`: 8 switches, 5 vswitches, 19 feasible cases): 76 switches against an
optimum of 76, and 115 copies against 99. With 10 switches and 7 vswitches, CBC did not finish 30
cases in 40 s, so it is a test oracle and not the planner.

**Large sites.** The search is slowest exactly at the bound, where less than one switch is free in
total. Starting 1% above it changes nothing in sites that need fewer than 100 switches. CPU time on a
shared machine, one run each:

| Fleet, load | From the bound | From the bound + 1% |
|---|---|---|
| 64 sites of 320, 40% | 1.68 s, 9,610 switches | 0.87 s, 9,656 (bound 9,592) |
| 1 site of 2,048, 10% | 0.39 s, 264 | 0.04 s, 266 (bound 264) |
| 1 site of 20,480, 10% | 15.7 s, 2,570 | 2.9 s, 2,595 (bound 2,570) |

**Not done.** No replica changes its site. That forgoes merging nearly empty sites, which each keep
three switches, and in return never lengthens a tenant's path. Headroom is a fixed share: reserving
the packets of every possible promotion would need a bound of its own.
A [reserve for the loss of a machine](standby-and-machine-reserve.md) came later.
