# MOV-831: each slice of a group proves a new gateway's path alone (open)

**Found by** a model tester of MOV-730's fix.

**Symptom.** Two slices of one anycast address sent 30 Mbit/s each, and gained a gateway with 20 Mbit/s, one `apply` after the other. Each proved 15 Mbit/s. Three of three runs lost 6,000 to 12,700 of 104,000 packets.
One slice with the same total was refused, and lost nothing.

**Cause** (read in the source). A lane's demand ends with its admission, but the ingress moves at the announcement, after the last slice's admission. In between it is neither a demand nor traffic.

**State.** No fix was built, and it has no test. The next thing to try is to keep the ingress demand of an admitted lane until its gateway announces.
