# FN-20: a new connection inherited the former one's FIN

**Found by** a model tester of the changes to functions. The fix of FN-5 had caused it.

**Symptom.** After `midstream_pickup`, 11 of 20 reopened connections stayed `closing`, and expired when idle.

**Cause.** An answer that fitted the former windows did not replace the connection, although it acknowledged the new SYN.

**Fix.** The acknowledgement is checked first.

**Cost.** None known.

**Test.** `NewSynTest.AHandshakeInsideTheFormerWindowsInheritsNoFin`.
