# FN-601: lowering a policer's rate dropped all traffic for seconds

**Found by** a model tester of the core. A tenant had used its burst, `apply` lowered the rate and the burst, and the tenant sent a tenth of
the new rate. With a former burst of 10 s, 145 to 160 of 160 packets were dropped, and 26 to 29 with the default burst.

**Cause.** A bucket stores the used units, and the whole former burst had to drain at the new rate.

**Fix.** From feature level 4, the usage is limited to the present burst when a bucket is read. A frame larger than the burst must still be
paid for, so the bucket's spare field keeps the size of the last frame. Limiting the usage to the largest possible frame instead would have left
an outage of a minute at 8 kbit/s.

**Cost.** None in size. Before the finalization the bug remains.

**Test.** `PolicerTest.ALoweredLimitAdmitsItsRateAtOnce`.
