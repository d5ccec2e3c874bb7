# MOV-60: a link end that gets its update late loses packets (open)

**How it showed.** On real processes, a filter kept an update that inserts a vswitch from one end for about 15 s, after that end had reported its drain.
At 1,000 packets/s each way, a late gateway lost 10,307 packets and a late primary 10,176, all counted as `link_reset`. A filter of 1 s lost none.

**Cause.** The drain and the commit form a two-phase commit, whose prepared state is a lease of 5 s. An end whose lease expires cannot know whether the update has committed.
It sends on the old link, which its peer has already removed.

**Why it is open.** None of these was built.

| Option | Objection |
|---|---|
| A longer lease | A timer still decides. A controller's crash before the commit already pauses the vswitch for the whole lease, 5.0 s as measured. |
| No expiry while the switch has no controller | A connected controller can also be late, and a lasting outage of the controllers would stop every link of the vswitch. |
| Ask the peer at the expiry | Both ends may be late, resume, and then get the update at different times. |
| No expiry. A controller that sees an old drain rewrites the slice's record, which fences the request, and then resumes the ends. | It loses nothing, but needs a quorum before traffic continues. Backups and standbys must also report their closures, or a stale one stops a later successor. |
| Both ends keep the old link beside the new one until it is empty | It needs no lease and no controller, and is the right fix. A port then has two links, in the log's format and in a gateway's saved state. |

**Tests.** `DrainedLink.KnownBugResumesBeforeAnUpdateThatIsLaterThanItsLease`. Its control is `HoldsItsIngressForALateUpdate`.
