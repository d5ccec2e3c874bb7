# FN-841: a removed backend's late replies pass the hold of the whole range (open)

**Found by** a model tester of FN-800's fix.

**Symptom.** A load balancer behind a NAT replaced ports at feature level 3. After `upgrade finalize`, an update removed the backend. In two runs, 204 and 207 of 3,000 late replies reached another subscriber.
None did if the finalization came first, or if the backend stayed.

**Cause.** The hold of the whole range applies only to senders that `may_reply_to_replaced_port` knows as backends, and a removed backend's record ends with its last flow.

**Rejected on paper.** Holding the range for every sender would drop other hosts' ordinary datagrams to those ports for over an hour.

**State.** No fix was built, and it has no test. Keeping a removed backend's record for the time of the hold is the next thing to try.
