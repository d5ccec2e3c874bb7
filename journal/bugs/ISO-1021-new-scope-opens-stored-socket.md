# ISO-1021 and ISO-1026: a stored socket opened at a gateway that the backup has elsewhere, or lacks (fixed)

**Found by** a model tester of the fix of ISO-860. In each case, `_unknown` was reserved, and about 2,700 frames of a deleted tenant entered another slice.

| Bug | How it showed |
|---|---|
| ISO-1021 | A gateway joined the `site` of an attachment, and became its standby. |
| ISO-1026 | A gateway had moved after the backup, and `apply` of the backup's file opened its socket on the new machine. |

**Cause.** An address counted as old if the stored slice allowed the gateway's name or site, wherever that gateway ran.

**Fix.** A gateway's record has the store generation in which it was added or changed its site, machine, namespace or working directory. If that follows the loss,
a socket or TAP name is new there unless the gateway itself reports it. `apply` and the choice of a site's standbys check that.

**Cost.** After such a change, the unchanged `apply` of a slice that the gateway does not serve needs `zinnia release _unknown` first.

**Tests.** `UnknownScopeTest.AGatewayThatJoinsASiteOpensNoSocket` and `UnknownAddressesTest.ALostRelocationGivesNoStoredSocketOrTapName` fail without the fix. Both of the tester's scripts hold.
Two tests of `OutdatedStoreTest` with a new gateway now release `_unknown` before they start it.
