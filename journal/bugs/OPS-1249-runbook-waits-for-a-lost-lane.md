# OPS-1249: the runbook for a lost site waited for a lost lane

**Found by** a model tester of the operator's tools, who followed the runbook. `zinnia wait slices` timed out, because a slice with a lane in the lost site stays `degraded`.

**Cause.** That health is true, and the runbook did not mention it.

**Fix.** The runbook now says which slices stay degraded. No code changed, so there is no test, and the tester's script still times out at that step.
