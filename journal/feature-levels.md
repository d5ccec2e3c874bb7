# Feature levels

**Problem.** Every version check was for equality. The step from protocol 1 to 2 therefore discarded all flows, and the fixes of 0.2.1 avoided a second such step
by disguising their formats: a `MoveNotice` after an empty `Redirect`, MAC addresses in the table of IP identifications, a policer's history in two false buckets.
40 lines in 28 files mentioned 0.2.0, and one safety rule compared version strings.

**Decision.** One number versions all formats. A program reads two levels and writes the active one, which is in `MetaRecord`. The options below were compared by
reasoning; none has a measurable cost on the packet path, and none but the chosen one was built, except where noted.

## Who decides the format

| Option | Verdict |
|---|---|
| Each pair of peers negotiates | A log outlives its replica set, so a later learner may not read it. `Member.reads_refresh_sections` did this for one format and had to check four sets. |
| The level rises by itself when the last process is upgraded | The rollback ends just when the operator first sees the whole fleet on the new release. |
| **An operator's command** | Chosen. |

## How a switch learns the level

It accompanies every update, so no placement arrives ahead of its level. At a finalization the controllers send each endpoint's update again.

- The first version also sent idle switches a message with only the level. That needed state for each connection, and broke three tests of the rule that a switch without endpoints gets no update. It is gone.
- Waking all primaries of a switch at once would make one long turn. Updates are already handled two at a time, so each primary logs the level with its own.
- A checkpoint with a higher level raises the level of the switch that applies it. A backup that is elected without a controller then cannot fall back to level 2 over tables of level 3.
- A lagging controller may send 2 after another has sent 3, so the level never falls under an endpoint. It does fall on an idle switch. After the loss of a store, an empty
  one starts at level 3 and registers the idle switches; when the backup of level 2 is restored, they must return to 2, and must not raise the store. So a store adopts
  the level only from a switch with its endpoints or its registration.

## Keeping the earlier release out

0.2.1 cannot be changed, so the design uses the checks that it has.

| Process of 0.2.1 | Mechanism |
|---|---|
| Controller on a finalized store | `StoreRecord.format_version` is the active level, and it stops deciding at a record of another format. |
| Controller on a restored store of level 2 | `Hello.protocol_version` is the level that the switch writes, so it refuses the switches of level 3. |
| Switch | Its `Hello` has no `max_feature_level`. Its registration also writes `MetaRecord`, and so conflicts with a concurrent finalization. A comparison alone would not do: the finalization cannot compare a key that it has not seen. |
| Successor of a restart in place | The predecessor checks the level in the second confirmation. The offer would be too early, because the level can rise before the state is saved. |

A restart in place keeps the incarnation, so the stored `Hello` stayed that of the first program. The controller now updates it. A gateway that is cut off may have
rolled back unseen with its attachments, so it blocks the finalization; any other switch loses its endpoints when it restarts.

A controller's level could have been a field of its `BarrierRecord`. But a controller that is rolled back rewrites that record only when its connections differ, so
the field could be stale. The leased announcement belongs to one process, and now reads `0.3.0+level3`.

## Tables

A load balancer has at most 255 pairs of MAC addresses, so its first write at level 3 moves them all. Until then it reads the old table, and level 4 must convert
what an idle function has left there. A policer moves a history with its next write; the others expire about a second after their bucket has drained.

"An unknown table is an error" was too simple for snapshots. The source may have a function that the learner's log has already removed, or has yet to add. So a
table is an error if its function exists on the learner, and is skipped otherwise.

## What remains of 0.2.0

Its switches are refused by their version, because they also call their formats 2. Code that reads its stores and backups stays, and so do three flags that 0.2.1
needs to hear: `reads_refresh_sections`, `checks_logged_gateways` and `supports_socket_options`. Sockets that 0.2.0 opened can also survive through restarts in place.

## Checks and limits

- With `kMoveNotice` sent at level 2, the mixed-release test fails on the `tunnel_malformed` drops of the 0.2.1 switches. Without the registration's write of
  `MetaRecord`, and without the adoption after a restore, one reconciler test fails for each.
- A gateway that has not yet heard of a finalization can still restart in place as 0.2.1. The controllers then refuse it, and it cannot read its peers' level 3
  until it runs the new release again. This case is not tested.
