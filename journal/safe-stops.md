# Safe stops

**Problem.** SIGTERM was a crash: a gateway's stop lost 0.4 s of traffic, and two stops could take a vswitch's majority.

| Option (compared by reasoning) | Verdict |
|---|---|
| `ExecStop=zinnia drain` | Needs an operator's certificate on every machine, and leaves a cordon. |
| Only local transfers of primaries | Needs no controller and no copy, but moves no attachment, lane or backup. |
| Gateways start their own moves | A second owner of the move protocol. |
| **The switch requests an ordinary drain, and transfers locally what is left** | Chosen. Whatever a drain can move, a stop can. |

The cordon is a flag in the stored `Hello`, so the next registration removes it without any cleanup, also after a crash in the drain. A controller of 0.2.1
ignores the flag, and would keep adding the standby that a new one removes, so the drain needs level 3.

The switch repeats its request every 25 ms, and each controller answers from its cache. No controller keeps state for the answer, so a change of controller needs no handling.

An operator's drain moves nothing unless all fits, and retries for 5 s. Here the switch stops in any case, so the drain moves what it can, and fails 0.3 s later.
In the tests, six switches that got SIGTERM together exited within 1.5 s, and within 7.8 s one after another. SIGINT keeps the former behavior, and the
fixtures that stop switches as a fault or a teardown now send it.
