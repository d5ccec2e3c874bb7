# GW-68: stream clients never noticed a half-open connection to a standby

**State.** Fixed in the project's two clients and in the manual. 7ed4113 has it too, and other clients need the same change.

**Found by** `tests/audit/gateway_stress.py`, in one of two runs.

**Symptom.** After a gateway's crash, one attachment's client never used that gateway again, through five more restarts of it. A move was refused with
"the stream client is not connected", and takeovers by that gateway lost 10,550 packets outside the fault windows.

**Cause** (inferred). The client had reconnected to the dying process, and got no reset. It sends nothing to a standby, so its kernel kept the connection.
A reboot has the same effect. No gateway can close a connection that its kernel does not know.

**Fix.** The client of a movable attachment sends a TCP keepalive every second, which draws the reset.

**Cost.** One probe per second on each idle connection, which ends after 128 s of a partition.

**Tests.** `test_a_half_open_connection_to_a_standby_is_replaced` and `ConnectionKeepaliveTest`.
