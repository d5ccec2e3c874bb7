# GW-520: a stalled lane's backlog was charged to the other lane

**Found by** a model tester of lanes.

**Symptom.** One of two lanes stalled for 1.2 s without an eviction, at 90% of the contract. The other lane dropped 1,144 to 1,173 frames as `rate_limit`.

**Cause.** The stalled lane admitted its backlog with the credit of its pause, and reported all of it. The other lane had discarded the tokens of that time, and paid from a bucket of 0.4 s.

**Fix.** A lane does not report as much usage as its pauses have earned credit.

Reporting only what the bucket has paid was rejected by reasoning: the bucket pays first, so the report would still empty the other lane's bucket.
The credit of a slow gateway without a pause is still reported, because two slow lanes could otherwise earn credit from each other's silence without end.

**Cost.** If the backlog is smaller than the credit, the lanes together can exceed the contract once, by the difference. A single gateway has the same allowance.

**Test.** `LaneUsage.ExcludesTheBacklogOfAStall`.
