# MOV-33: a slice is `protected` while no successor could rebuild its outputs (open)

**Found by** a model tester of the clients' record, as a lead.

**Symptom.** A router with backups 200 ms away holds a committed backlog for a slow client. An update gives the input attachment another gateway, the slice reports `protected`, and the primary is killed at once.
Of 40,000 packets, 3,039 and 4,458 were lost in two runs, and none in one run without the update.

**Cause (inferred).** The input of those outputs is gone, and the primary has not yet logged them literally. Health ignores that, and `ReplicaStatus.is_settled` stays true for the rest of a term.

No fix has been tried, and no test shows it.
