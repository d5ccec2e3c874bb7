# GW-1200: a gateway group reordered 18 packets once (open)

**Found by** a model tester's record of the clients' packets, in one of about 40 runs. One gateway paused for 0.2 s, restarted in place and paused again, while another rejoined the group. The checker first excused it as a gateway's fault, and the tester then narrowed that exemption.

**Cause.** Untraced. It did not repeat in 150 s of the same faults, so there is no test.
