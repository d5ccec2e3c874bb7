# FN-5: after a duplicate SYN, any RST-ACK ended the connection

**Found by** a model tester of functions.

**Symptom.** An RST-ACK with both numbers 2^31 away reset the entry, at the firewall and at the load balancer.

**Cause.** An entry has one bit for a pending SYN and no room for its sequence number, so any answer was believed.

**Fix.** `TcpTracker` keeps that number in its table of replaced SYN-ACKs, so the state format is unchanged. An answer
replaces the connection only if it acknowledges the number.

**Cost.** The 16,384 entries are shared. While they are full, a SYN-ACK after a pending SYN is believed as before, so that a flood cannot
lock out a rebooted client. An RST never is.

**Test.** `NewSynTest.OnlyAnAnswerThatAcknowledgesTheSynEndsTheConnection`. `ConnectionTest` now calls the tracker, with the same expectations.
