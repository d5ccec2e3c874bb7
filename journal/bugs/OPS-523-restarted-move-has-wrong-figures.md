# OPS-523: a restarted move reported wrong counts and times

**Found by** a model tester of answers. After a backup's crash during the copy, the move reported 0 of 1,500 packets as exact, and a finish time 10 s too early.

**Cause.** The counts covered only the last attempt. The repair replaced the one remembered start of a move, and the difference was then taken for a clock offset.

**Fix.** A move with several attempts has no counts, and the start of each unfinished move is remembered.

**Cost.** The counts of such a move are `unknown`.

**Test.** `test_a_restarted_move_has_true_counts_and_times`, whose finish time was 4.3 s early before the fix.
