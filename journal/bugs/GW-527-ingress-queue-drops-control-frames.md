# GW-527: the managed ingress queue dropped ARP and the replies to health checks

**Found by** a model tester of the manual's claims. With 8,000 flows at three times the capacity, a load balancer ended 127 to 153 of 160
connections to live backends.

**Cause.** Only the FIFO path tested `is_control_frame`. With that many flows every queue is standing, so signals dropped these frames too.

**Fix.** A control frame enters the priority class, which is never signaled by a drop and displaces other frames from a full link. The
FIFO path's credit limits it: 128 KiB, and a fifth of the delivered bytes. An ordinary frame that joins such a flow returns it to an
ordinary queue, so that a handshake gives its connection no priority.

**Cost.** A flood of control frames can take a fifth of the slice from the priority class and the other flows.

**Tests.** `FlowQueues.PassControlFramesBesideManyOverloadedFlows` delivered 25% before the fix. `LimitAFloodOfControlFramesToTheirShare`
checks the credit. The original case ends no connection and loses no ARP request.
