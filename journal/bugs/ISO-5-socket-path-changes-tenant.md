# ISO-5: two gateways of one machine accepted one socket path

**State.** Fixed.

**Found by** a model tester of gateways.

**Symptom.** The second slice retried its `bind` each second, and won it when the first gateway restarted. About 2,020 packets
passed through the wrong slice. `unix:./lan.sock` did the same on one gateway.

**Cause.** Claims were compared by gateway name, and paths as text.

**Fix.** `find_conflict` takes the scope that two gateways share. A path belongs to the machine, and a port or TAP name to the
network namespace. A gateway's Hello has its working directory and its namespace's inode, so relative paths resolve, and gateways
in separate namespaces of one machine may still use the same port. `/var/run` counts as `/run`. `status` names stored slices that
already conflict, and their other fields can still change.

The controller cannot see other symbolic links, so the gateway refuses a path that has one, and names the real path. An owner file beside
the socket was rejected without a trial: a cordoned standby has a claim but no open port, so it would have no file.

**Second fix.** A model tester gave another slice the real path, and 3,507 packets of clients that used the link passed through that slice. A gateway now reports
the real path, and the controller counts it as the first slice's claim. The refusal stays, although a path with a link worked in 0.2.0: without it, a new slice could take
another's socket. The claim is not stored, so a controller that has no report from that gateway lacks it.

**Third fix.** Two bind mounts of one directory still looked distinct. They cannot be refused, since the packaged unit's `/run/zinnia` is one.
A gateway now reports its writable mounts, in its Hello and after each change, and the controller stores them. It compares sockets by file system and by the path
within it. Counting hidden mounts too caused ISO-24. A mount that joins the paths of two stored slices is a stored conflict, which `status` names.
A gateway of 0.2.0 reports neither mounts nor a working directory.

**Cost.** Three optional fields in the Hello, and up to one store write per minute and gateway. `apply` refuses files that it accepted before.

**Tests.** `ClaimsTest.SocketsAndDevicesBelongToTheMachine`, `StatusNamesStoredSlicesThatConflict`, `namespaces.bind_mount` and `tests/packets/test_claims.py`.
