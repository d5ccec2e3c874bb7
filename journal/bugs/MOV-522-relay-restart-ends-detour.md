# MOV-522: a detour ended when its relays restarted while one end had no controller (fixed)

**Found by** a model tester of sites. A cut between two sites also cut a gateway from the controllers. After both relays had restarted, no packet passed until the cut healed.

**Cause.** Each process had its own relay secret, and only a controller distributes tickets.

**Fix.** The relay secret derives from the switch's tunnel address and its private key, or with `--insecure` from `/etc/machine-id`. Those replace the first 16 bytes of the node's session secret.
Without that file, it stays random. A restored store therefore has valid secrets too ([REP-503](REP-503-site-recovery-ignores-reachable-site.md)).

**Cost.** A revoked switch keeps its relay keys until those relays restart with a new private key. A session's key pair has 128 fresh random bits instead of 256, which matches the strength of X25519.

**What remains.** An end without a controller gets no ticket for a new peer, or for a relay that has restarted with a new key, or from release 0.3.0.

**Tests.** `DetourWithoutAController.OutlastsTheRestartsOfItsRelays` was an expected failure. tests/store/test_relay_secret.py fails without the fix. The tester's script holds.
