# TST-13: a test of the rebuild order depended on its seed (fixed)

**Found by** a sweep of `AdjacentSuccessors.FirstRebuildWhatTheNextVSwitchLacks`, which failed in 5 of 30 seeds.

**Cause.** The test expected the last vswitch to receive a further byte, although its egress was blocked and it held over 256 KiB of unread input. By inference, that happened only if the new sender's window reached further than the former's.
In traces of seeds 1 and 4, of which the second failed, both successors had rebuilt everything that the receiver lacked after 600 ms, and the older outputs after 1.2 s. The product was right.

**Fix.** With the same script and times, the test checks that the successor has transmitted up to the receiver's position and holds the next byte. It passes in 40 of 40 seeds, and fails in 8 of 8 with `ignore_urgent_request.mutation`.

**Cost.** None.
