# A check of the bugs that were known at 558fa266

A model tester who wrote none of their fixes checked 80ef3bc0.

## Reproduction scripts

Of 215 scripts on real processes, 210 held.

| Scripts | Result | Follow-up |
|---|---|---|
| RST-1, RST-17 | The set-up gives a reserved socket to another slice, which is refused. | Both hold after `zinnia release`. |
| Two of REP-2 | The set-up ends a link that cannot be drained, which is refused. | Both hold with `--allow-packet-loss`. |
| MOV-2 with a failover | 161 counted drops | 14 more runs lost nothing: [MOV-342](bugs/MOV-342-ring-failover-overflowed-once.md). |

## Records and tests

Each of the 35 bugs of priority 1 has a file in bugs/, and the current tests that it names exist. Those tests were not run against builds without their fixes.
Three are not fixed without a remainder: MOV-25 at feature level 2, the stalls of MOV-35, and GW-23's loop behind a router that needs over 1 s. That loop had an expected failure, and was missing from the known issues.

Each lower bug is fixed, a known issue with its reason, or a limit in the manual. RST-57 has no expected-failure test, and is now marked so.

## Simulator

`zinnia-simulator --routers --site-diversity --keep-going` ran seeds 1 to 2,900 of e26e71a0, with 291,511 moves. That commit precedes the last fix of MOV-29.
None lost a packet or state outside a fault window. Seeds 232, 2442 and 2529 failed `liveness`. All three have 20 Mbit/s between their sites, so they are MOV-12 or MOV-24 by inference.
A seed took 4.7 s of CPU time on an overloaded machine.
