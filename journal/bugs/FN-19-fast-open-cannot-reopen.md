# FN-19: a SYN with data could not reopen a stale entry

**Found by** a model tester of the changes to functions, with Linux hosts. The fix of FN-5 had caused it.

**Symptom.** With TCP Fast Open, the SYN-ACK was dropped as `out_of_window` for 24 s. So was the answer to a SYN that an earlier release had seen.

**Cause.** Only the number after the SYN flag was stored. The guess that the client's retransmission without data would repair that
was wrong: the server keeps acknowledging the data.

**Fix.** Both numbers are stored. A spare bit of the entry says that they are; without it, a SYN-ACK is believed as before.

**Cost.** Such a SYN takes two of the 16,384 entries.

**Test.** `NewSynTest.TheAnswerMayAcknowledgeTheDataOfTheSyn`.
