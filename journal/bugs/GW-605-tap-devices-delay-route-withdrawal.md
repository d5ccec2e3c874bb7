# GW-605: other tenants' TAP devices keep a killed gateway's anycast route for 2 s (open)

**Found by** a model tester of clients. A gateway of a VXLAN group also had 120 TAP devices, and was killed. Its route ended after 1.9 to 2.2 s
instead of 0.2 s, and the group's tenant lost 329 to 367 datagrams instead of 46 to 60.

**Cause** (inferred from the times). The withdrawal relies on Linux closing the TUN descriptor. Linux closes a dead process's descriptors one after
another, and deleting each TAP device takes about 25 ms.

**Proposed fix.** Give the TAP descriptors numbers that are closed last, or let another process hold a copy of each.
