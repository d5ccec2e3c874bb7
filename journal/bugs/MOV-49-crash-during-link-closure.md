# MOV-49: a primary's crash during an update lost committed packets

**Symptom.** A router's primary was killed while an update waited to remove one of its links. About 190 of 20,000 committed packets were lost, uncounted.

**Cause.** The update skipped any vswitch without a connected primary. It committed during the election, and the gateway discarded the input from which the successor had to rebuild its outputs.

**Fix.** The update waits for a primary with a majority, at both feature levels, and sends its closures to every replica. See [link-drains.md](../link-drains.md).

**Cost.** Ending a link of a vswitch that lastingly has no majority needs `--allow-packet-loss`.

**Test.** `LinkClosure.ContinuesAtTheSuccessorOfACrashedPrimary` delivers 62 of 901 packets without the fix. Its first version passed without the fix,
until it cut the primary off from the controllers before the crash.
