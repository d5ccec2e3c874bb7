# The protocol model

The model stores each log as a sequence and lets a follower append at its own position, as byte offsets
do. A model of lengths alone could not show a diverged backup, which is the risk of keeping unsealed
members. It has no channels: whatever was ever sent stays deliverable, which gives unbounded delay
without queue states. A record counts as released as soon as a backup could acknowledge it.

| Data records | States | Time on a loaded machine | Violations |
|---|---|---|---|
| 1 | 4,170,071 | 20 s | 0 |
| 2 | 20,608,879 | 103 s | 0 |

CI uses one record. Epoch records are committed and compared too, and one data record is enough to find
all six deliberate faults, after 140 to 1.6M states. `model/check.sh` reads any macro as a fault, so
change `DATA_RECORDS` in the model for the larger search.
