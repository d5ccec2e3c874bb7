# MOV-35: four simulator seeds fail with routers and site diversity (open)

**Found by** `zinnia-simulator --routers --site-diversity --seeds 700 --keep-going` at efbd308, in 52,012 moves.

| Seed | Violation |
|---|---|
| 113 | `P2.packet_loss`: packet 41 arrived instead of 37 |
| 162 | `P1.state_lost` without a double fault |
| 251 | `P1.state_lost` without a double fault, `P2.packet_loss` and `liveness` |
| 333 | `convergence`: a backup stays unresponsive or behind |

**Cause.** None has been traced. Seed 251 also lost state in an earlier build, where a repair over a saturated link took too long (MOV-9).

No fix has been tried, and no test runs these seeds.
