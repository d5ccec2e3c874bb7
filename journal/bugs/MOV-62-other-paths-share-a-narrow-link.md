# MOV-62: the capacity proof ignored other paths on the same link (fixed)

**How it showed.** In the simulator, two slices of 15.7 Mbit/s moved in turn to different switches behind 20 Mbit/s. Both moves committed.

**Cause.** A proof measures the bottleneck's rate, and compared it only with the traffic between its own two switches.
MOV-61's sum also omitted neighbors that are distant from the source, and those on the source's own switch.

**Fix.** Each primary reports the rates of its links and its log. For a move that adds traffic between two sites, the controller adds up what all slices send between them, by their placements.
The source adds its own demands, and the path proves that total.

| Option | Result |
|---|---|
| Each switch reports a rate for each path | Not built. For a second or two after a move, its traffic is missing from the reports, or counts twice if it is kept as pending. Rates by endpoint have neither error. |
| Estimate the other traffic from the padding's delay | Not built. A load lasts a few milliseconds, and the other traffic comes in batches. |
| Send padding at the move's rate until the handoff | Not built. It needs no topology, but doubles a gateway's work and fills the link for the other tenants. |
| The controller's total includes the moving slice | Built. Its rate was up to 2.5 s old and was sent once, so `CommitsThatMoveOnceTheTrafficFits` aborted. |
| A path whose failed proof measures under half of the sites' present traffic omits the total | Built. A full queue dropped the padding, so the shared link itself measured that little. Only complete trains count now. |
| The total is written with the move's record | Not built. The attachments of one drain start in one transaction, and would not see each other. It is computed for each update from the committed store instead. |

A model tester moved three slices of 5.6 Mbit/s behind 20 Mbit/s on real processes. All committed, and their delay rose by 0.1 s per second, because headers, acknowledgements and
retransmissions take the rest. The other slices now count 1.5 times. Two slices of 13.6 Mbit/s were refused before that too. A drain whose moves exceed a link together repeated them together, and moved none (MOV-72).

**Limits.** A proof ends at 2 Gbit/s, and one path cannot measure a link that is wider than itself. A path whose own bottleneck is between 80% and all of the sites' total is refused although it shares
no link; `--allow-unverified` moves there. Links that several pairs of sites share are unknown.

**Cost.** A small slice now sends the padding of the total, at most about 2.5 MiB on each new path between sites. Each update of such a move visits the vswitches of both sites. Moves within a site cost nothing.

**MOV-70.** The test first also required a delay of at most 500 ms. While the second move waits 2 s for its abort, the link is congested, and the first slice's packets wait up to 1.4 s.
The padding was under 8 kB per round, so the log of the three learners is the inferred cause. [Its own page](MOV-70-learners-congest-a-narrow-link.md) has the fix.

**Tests.** `SlicesOnASharedLink.*`. The first was the expected failure.
