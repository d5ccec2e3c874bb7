# GW-1752: a gateway announced its route before one of its lanes had started

**Found by** the simulator with `--vxlan-lanes`. It was not reproduced on real processes.

**Symptom.** The lane dropped its ingress for 75 ms, without a fault of a gateway. The only other gateway was draining, and a controller had just restarted.

**Cause.** A controller permits the announcement once the gateway has started every lane that any gateway reports as started. That controller probably lacked the other gateway's reports.
The gateway's own comparison of leases ignores a gateway that does not keep its route.

**Fix.** A first announcement waits while a lane has no lease, and an announcing gateway has one for the same attachment.

**Cost.** None with a controller that has all reports.

**Test.** `AnycastRoute.AFirstAnnouncementWaitsForEachLaneThatAnotherGatewayServes`.
