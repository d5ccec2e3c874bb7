# MOV-340: a failed drain or return leaves a slice across a narrow link (fixed for returns, open for drains)

**Found by** a model tester of [MOV-72's fix](MOV-72-concurrent-moves-exceed-a-link.md). Three slices of two vswitches returned over 14 Mbit/s, which the third alone nearly filled. Both returns failed after 105 to 110 s.
In one, that slice's first vswitch failed its proof and its second committed. The slice then saturated the link, with delays of up to 29 s and no loss.

**Cause.** Each move of a planned operation proves its own paths and commits alone. Nothing moves a slice's committed parts back when another part cannot follow. Before MOV-72's fix, such an operation usually committed nothing.

The return's detail was "some hotspots cannot be relieved". It is now "some moves failed" unless the planner has found such a hotspot.

## Returns (fixed at feature level 4)

Returns are the only moves between sites of a rebalance or a spread. Such an operation now moves the returned vswitches and attachments of a slice back, once another part has failed its proof
twice with no commit in between, or for the last time. It does so only if fewer of the slice's links then cross between sites. These moves prove their capacity, and every endpoint keeps its home.
The operation returns nothing more of that slice, fails, and names the aborted move. The next automatic return tries again.

| Option | Why not |
|---|---|
| Prove all parts before any commits, as the move of a whole slice does | Not built. Concurrent moves prove the sum of their traffic, so returns that succeed one at a time would fail ([MOV-72](MOV-72-concurrent-moves-exceed-a-link.md)). |
| Move back only when the operation ends | Not built. The tester's operations took over 100 s. |

**Cost.** Each automatic return of such a slice copies a part's state twice, and leaves the slice across the link until its second failure.

**Tests.** `PartialReturnTest.TheReturnedPartMovesBackAndKeepsItsHome` fails without the fix. Its first version also showed that an attachment lost its home. It was not run on real processes.

## Drains (open)

A part would have to move back to cordoned switches and gateways, which another drain may have reported as safe to stop. Stopping all three replicas loses the state, which is worse than a loaded link.
The move of a whole slice avoids that by blocking every drain of its former switches until it ends. For an evacuation, that would keep each empty switch from stopping until the whole site is empty. It was not built.

`PartialReturnTest.KnownBugAFailedDrainLeavesASliceInTwoSites` is the expected failure.
