# MOV-340: a failed drain or return leaves a slice across a narrow link (open)

**Found by** a model tester of [MOV-72's fix](MOV-72-concurrent-moves-exceed-a-link.md). Three slices of two vswitches returned over 14 Mbit/s, which the third alone nearly filled. Both returns failed after 105 to 110 s.
In one, that slice's first vswitch failed its proof and its second committed. The slice then saturated the link, with delays of up to 29 s and no loss.

**Cause.** Each move of a planned operation proves its own paths and commits alone. Nothing moves a slice's committed parts back when another part cannot follow. Before MOV-72's fix, such an operation usually committed nothing.

**Not built.** The planner could treat a slice's moves between sites as one unit with a rollback, as the move of a whole slice does.

The return's detail was "some hotspots cannot be relieved". It is now "some moves failed" unless the planner has found such a hotspot.
