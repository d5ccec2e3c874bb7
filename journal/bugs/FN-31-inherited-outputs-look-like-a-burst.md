# FN-31: a new primary's inherited outputs look like a burst at the next policer

**Found by** a model tester of tenant functions.

**How it showed.** Both backups of the vswitch before a policer were paused for 1 s. In 2 of 3 pauses the policer dropped 11 to 16 packets.

**Cause.** A new primary assumed that no retained output was older than the last record. Outputs that had waited for a
commit or for their receiver therefore all got one late arrival time.

**Fix.** Each replica keeps a lower bound on when a link's retained outputs were logged, and a new primary announces that.
The same 12 pauses then dropped nothing.

A first guess was that the receiver discards announced times when the sender's view changes. Announcing them again
changed nothing in two runs, and was removed.

**Cost.** A burst among the inherited outputs can use the rate of the time that they waited. A wait before they were logged is
unknown to a backup (inferred).

**Test.** `VSwitchChainTest.OutputsThatANewPrimaryInheritsAreNoBurst` lost 788 of 2,400 packets without the fix.
