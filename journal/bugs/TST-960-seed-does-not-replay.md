# TST-960: a seed with a restart in place did not replay

**Found by** a model, which saw different totals in two runs of `--vxlan-lanes --moves 20 --seeds 30`. About two seeds in 30 differed between processes, so a failure of CI's sample could have come and gone.

**Cause.** A trace of every datagram first differed in the order of two probes after a restart in place. The saved paths come from a hash table, whose seed differs in each process.
Their order is that in which the successor creates its tunnels. Either order is right in the product.

**Fix.** The simulator sorts the saved paths and relay tickets. Sorting only the tickets was the first guess, and changed nothing.

**Test.** `simulation.SameSeedGivesTheSameRun` runs those 30 seeds twice. Three runs gave three digests before the fix.
