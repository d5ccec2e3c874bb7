# Switches that compete for CPUs

## Problem

`nightly` runs 2,000 switches on 32 cores, and a move may add 100 ms. A packet of its longest slices needs 60 wake-ups in
sequence, so the mean wait for a CPU must stay below 1 ms. At a quarter of the size on 8 cores it was 3 ms, and 9 ms during the moves.

A profile was flat. A wake-up took 75 us, because the process had left every cache since the last one, and a packet caused
6.7 datagrams. Whenever CPU time became free, the switches spent it on smaller batches.
