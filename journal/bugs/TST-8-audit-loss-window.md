# TST-8: the audit's loss window had no test

**Found by** the review of 5a59898.

**Cause.** A gateway's crash exempts losses until the first connection after its restart. The restart's time was taken after the program had
started, so that connection could precede it, and a later one would end the window.

**Fix.** The time is taken before the program starts. The 84 losses that led to 5a59898 remain unexplained beyond the inference in
[audit.md](../audit.md).

**Test.** `test_a_crash_exempts_losses_only_until_the_first_connection_after_the_restart` bounds the window on both sides, and fails without
5a59898. The order of the two statements has no test.
