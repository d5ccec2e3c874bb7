# The protocol model

The model stores each log as a sequence and lets a follower append at its own position, as byte offsets
do. A model of lengths alone could not show a diverged backup, which is the risk of keeping unsealed
members. It has no channels: whatever was ever sent stays deliverable, which gives unbounded delay
without queue states. A record counts as released as soon as a backup could acknowledge it.

| Data records | States | Time on a loaded machine | Violations |
|---|---|---|---|
| 1 | 4,170,071 | 20 s | 0 |
| 2 | 20,608,879 | 103 s | 0 |

With the [vote after a seal](seal-vote.md), and one record:

| Search | States | Time on a loaded machine | Memory | Violations |
|---|---|---|---|---|
| Default: two decisions in a run with a vote, three in others | 8,471,606 | 38 s | 2 GB | 0 |
| `LONG_SEARCH`: an armed move or none, the seal with the vote, and one more seal | 109,505,840 | 760 s | 26 GB | 0 |
| Three decisions in any order | stopped at 128 million | 1,380 s | 37 GB | 0 so far |

CI uses the default search and one record. Epoch records are committed and compared too, and one data record is enough to find
all ten deliberate faults. `model/check.sh` reads any macro as a fault, so change `DATA_RECORDS` or
define `LONG_SEARCH` in the model for the larger searches.
