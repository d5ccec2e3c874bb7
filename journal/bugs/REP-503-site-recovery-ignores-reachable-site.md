# REP-503: `recover --site` discarded the state of a site that worked (fixed)

**Found by** a model tester of sites. A site had only lost the controllers, and kept serving. The command succeeded, and all mappings changed when the site reconnected.

**Cause.** The only evidence was the tunnels that some slice used, and none crossed to that site.

**Fix.** Before the transaction, one switch of each site has every switch of the suspected site relay a probe back to it, every 100 ms for 0.8 s. Any answer refuses the request.

| Option | Verdict |
|---|---|
| An `RttProbe` | Both ends need its secret from a controller. |
| A probe under a slice's key | It gives the key to a switch that does not serve the slice, or repeats nonces on one that does. |
| **A relayed probe to oneself** | The controller already has each process's relay secret, the target keeps no state, and a target of 0.3.0 answers too. |

A prober of 0.3.0 ignores the request, so the check is only as good as before until the connected switches are upgraded.

**Cost.** A site's recovery starts 0.8 s later.

**Test.** `Detour.SiteThatOnlyLacksTheControllersIsNotRecovered` raises `StateLost` without the fix.

**It first failed after a restore,** as a model tester of the fix showed. If the site's processes had restarted since the backup, the stored relay secrets were stale,
no switch answered the probes, and all 132 mappings of a working site were lost. Refusing every site with unconfirmed records would also refuse the recovery of
a site that was lost with the store. A probe without a secret would make every switch a reflector. The secret now [outlasts a restart](MOV-522-relay-restart-ends-detour.md) instead.
On real processes, the command then refused a site whose six processes had all restarted since the backup, and before the fix it recovered that site.

**What remains.** No probe is answered if the backup is from release 0.3.0 and the site has restarted since, or if each of its switches has another private key or address.
The controllers then get the same messages as from a site that was lost with the store, whose recovery they must allow. A probe secret that the store assigns, and that outlasts a key's rotation,
would cover a new key but no new address. It was not built. Expected failure: `SiteRecoveryTest.KnownBugRecoversASiteThatCannotAnswerItsProbes`.
