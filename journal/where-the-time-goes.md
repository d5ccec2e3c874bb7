# Where the time of a full-size consolidation goes

One run of `scenarios/nightly.yaml` on 6788bd35: 2,000 switch processes, 64 sites, 400 slices and 40 million flows, with a slow control link and the loss of the store's leader.
It passed, and lost none of 120,379,288 packets. **All processes shared one otherwise idle 32-core Intel Xeon virtual machine**, so this does not show 2,000 separate machines.

Times count from the creation of the operation. They come from the records of `zinnia get moves`. CPU figures are differences of `/proc/stat` and of each thread's `schedstat`, sampled about every 4 s.

| Question | Figure | Measured |
|---|---|---|
| Duration | 1,839 committed moves, which copied 47.2M entries | **71.6 s** |
| Limit | By snapshot bandwidth: the controller's estimate for 8.4 GB | 2.6 s |
| | By concurrency: 1,839 moves at the fastest one's 0.275 s, 64 at once | **7.9 s**, so the run took 9 times the limit |
| Phases: half, 90%, last | Moves started | 39.7, 64.9, 71.3 s |
| | Copies complete | 40.5, 65.8, 71.5 s |
| | Moves committed | 41.1, 66.4, 71.6 s |
| | The 1,370 source switches finished | 48.7, 67.4, 71.6 s |
| One move: median, slowest 1% | Copy | 1.01, 2.40 s |
| | From the complete copy to the recorded commit | 0.89, 2.16 s |
| | Whole move | 1.92, 3.73 s |
| | Pause of its packets | 2, 6 ms |
| The 32 cores, up to the 90% | Computing, in user space | 18.2 (57%) |
| | In system calls and soft interrupts, which include sending | 11.7 (37%) |
| | Waiting for the disk | 0.02 |
| | Idle | 2.1 (7%), and 1.0 before the operation |
| Threads, up to the 90%: running, waiting for a core | Switches | 27.1, 114.6; before the operation 29.3, 149.9 |
| | Controllers | 1.0, 1.5 |
| | etcd | 0.3, 1.5 |
| | The lab, with its traffic | 1.1, 3.2 |
| Moves in progress, up to the 90% | Copying, and after the copy | 27.5 and 24.5, of 64 allowed |
| The last 10% | They started late, from 64.3 s on, and were short | Median 1.32 s and 3,709 entries |
| The very last | Its first attempt had aborted, because the switch with the slow control link did not answer | Started at 71.3 s, and took 0.28 s |

**The machines were busy, and not with the moves.** The switches took 29 cores for 101,000 packets/s before any move began, and a switch's threads waited four times as long for a core as they ran.
The tail is only 5 s: the last moves had waited for their turn. The duration is the number of moves times their duration, divided by the 52 in progress.
A median move has 5,840 entries, so its 1.9 s is inferred to be exchanges that each wait for a core, and not copying.

**Not measured:** the CPU time that the moves alone need, which would be the hardware's limit; which part of the switches' standing load is packets and which is probes and reports; and sending apart from other system calls.
The sampling itself used CPU time. No speed work followed from this table yet.
