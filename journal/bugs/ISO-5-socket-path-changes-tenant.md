# ISO-5: two gateways of one machine accepted one socket path

**Found by** a model tester of gateways.

**Symptom.** The second slice retried its `bind` each second, and won it when the first gateway restarted. About 2,020 packets
passed through the wrong slice. `unix:./lan.sock` did the same on one gateway.

**Cause.** Claims were compared by gateway name, and paths as text.

**Fix.** `find_conflict` takes the scope that two gateways share. A path belongs to the machine, and a port or TAP name to the
network namespace. A gateway's Hello has its working directory and its namespace's inode, so relative paths resolve, and gateways
in separate namespaces of one machine may still use the same port. `/var/run` counts as `/run`. `status` names stored slices that
already conflict, and their other fields can still change.

**Limit.** The controller cannot see other symbolic links or bind mounts, nor the working directory of an earlier gateway.

**Cost.** Two optional fields in the Hello. `apply` refuses files that it accepted before.

**Tests.** `ClaimsTest.SocketsAndDevicesBelongToTheMachine`, `StatusNamesStoredSlicesThatConflict` and `tests/packets/test_claims.py`.
