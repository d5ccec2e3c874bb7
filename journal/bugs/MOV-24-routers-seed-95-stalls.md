# MOV-24: a simulated slice stalled in one direction for 2 s (open)

**Found by** `zinnia-simulator --routers --seed 95` at 2f05974. Seed 111 without options does the same at 8ecba81.

**Symptom.** `liveness` failed at 19.15 s, although the slice's switches ran and reached each other.

**Cause.** Not traced. It resembles GW-36.

**Fix, cost and test.** None yet.
