# The witnesses of a later term

## Problem

A primary that has lost both backups is no majority. The controller recovered it if every neighbor enforced a fence and had accepted no later term.
[REP-1](bugs/REP-1-standby-change-gives-two-writers.md) and [REP-2](bugs/REP-2-update-revives-stale-primary.md) showed that the present neighbors need not be the ones that a later term has served.

## Options

| Option | Judgement |
|---|---|
| Guard each change of neighbors while the primary lacks a majority | Existed for one path. It believes a report that may be 3.5 s old, and a removed standby that hears no controller can still take over later. |
| Log each attachment's gateways in the vswitch, and keep a removed one as a witness until that commits | Not built. It changes the log format and the takeover protocol, and a dead standby would still block the recovery. |
| Delete the proof | Not built. With `site_diversity`, the loss of the backups' site is one ordinary fault. It would stop the slice until an operator accepts `StateLost`, which is [REP-10](bugs/REP-10-site-loss-stops-diverse-slice.md). |
| **Use the proof only where the survivor's own log determines the witnesses** | Built. Everywhere else a majority is the only proof. |

## Why every witness is kept

1. A later term contains every record that the survivor has committed. So it never runs an older configuration than the survivor's committed one.
2. If that version is the store's, no newer one exists. Versions only rise, and the transaction that names the survivor requires an unchanged slice.
   A restore can forget a newer version, so a configuration from before a restore does not count. Neither does one from before two rebuilds, which the generation cannot tell from a restore.
3. So the later term has exactly the survivor's links.
4. A fixed attachment's end of a link is in one process, and any other process gets a new generation, which refutes the proof.
   A vswitch logs the view that it accepts, and gets a new generation if it loses state.
5. A movable attachment's end can be in any process that the later term knows as a standby. That first refuted the proof. Since [REP-23](bugs/REP-23-site-loss-with-standbys.md),
   the log has the attachment's version, and rules 1 and 2 apply to it too.

Spin's `LINK_UPDATE` (346,791 states) and `STANDBY_REMOVAL` (203,721) find a survivor without a released record under the former rules, and none under these. Restores are not modelled.

## Cost

Only after the loss of two members at once. If a condition above fails, the vswitch waits for a member instead of one copy.
If the members have restarted, it keeps the primary's state, raises `StateLost` and drops the packets on its links.
