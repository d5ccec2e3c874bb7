# GW-1102: after a restore, a container's restart made its Unix socket new (fixed)

**Found by** a model tester of ISO-1021's fix. Restore, and restart a gateway in a new network namespace. Its attachment with `site` and a Unix socket lost that standby, and a fixed port stayed closed, until `zinnia release _unknown`.

**Cause.** One `scope_generation` marked any change of a gateway, and applied to every kind of address.

**Fix.** The first change of a gateway's record after a loss of writes saves its former scope, with its mounts. An address is new if it differs between that scope and the present one,
by the comparison that admits a relocated process. One generation for each part of the scope was the first idea, but it cannot say which socket a change of mounts affects.

**Cost.** After a restore, a gateway's record can hold a second mount table.

**Test.** `UnknownScopeTest.ANewNetworkNamespaceKeepsAUnixSocket`, the former expected failure. The tester's case was not rerun on real processes.
