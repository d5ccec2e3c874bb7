# Leads of crashes

A model tester noted these in the source of 7ed4113.

| Lead | Verdict |
|---|---|
| A handler thread destroys an `HttpConnection` during its stream's timer callback. | Fixed with SEC-1, from the source: the reply's callback hands its reference to the loop. |
| An aborted floating move blocks the temporary process of a restart in place. | GW-44; it remains if the target holds frames |
| The successor of a gateway that ignored its removal dereferences null. | GW-43 |
| `delete switch` does not conflict with an `apply` that places a replica there. | It does, from the source: the deletion edits the fleet's record, which `claim_switches` requires to be unchanged. |

The tester's random load ran for 60 s with each of the seeds 1 to 3, on 522bd97 with the address and undefined-behavior
sanitizers. It reported no failure in 4,728 requests.
