# GW-1102: after a restore, a container's restart makes its Unix socket new (open)

**Found by** a model tester of ISO-1021's fix. Restore, and restart a gateway in a new network namespace. Its attachment with `site` and a Unix socket loses that standby, and a fixed port stays closed, until `zinnia release _unknown`.

**Inferred cause.** `has_same_scope` sets one `scope_generation` for any change, and `has_unknown_scope` applies it to every kind of address.

**Proposed fix.** One generation for the site and machine, one for the namespace, and one for the working directory. It was not attempted. The earlier fix stays, because it ends a leak.

**Expected failure.** `UnknownScopeTest.KnownBugANewNetworkNamespaceMakesAUnixSocketNew`.
