# REP-500: a returning site's abandoned replicas took over working attachments

**Found by** a model tester of sites.

**Symptom.** A vswitch in an isolated site was recovered in another. When the paths healed, its attachments moved to the standbys in the returning site, even drained ones. A client with one connection lost all traffic from then on, while the slice was `protected`.

**Cause.** The abandoned replicas had ordered a takeover, whose epoch is the former one plus one. A recovery without a loss of state has every takeover in its log, but one with a loss fenced only the vswitch. The highest epoch prevails at gateways, vswitches and controllers.

**Fix.** The transaction that records a loss of state also starts a new epoch and generation of each movable attachment of that vswitch, 1,024 above the recorded ones (`supersede_takeovers`). It keeps the recorded gateway process, so the vswitch replaces a failed one as usual.
That also covers replicas that ordered a takeover and then restarted. No format changes.

**What failed.** Aborting the attachment's move in the same transaction misreported a move whose handoff was already recorded (simulator, `--standbys`, seed 10). The existing rule for a changed epoch ends it instead.

**Cost.** The attachment's link starts again, as it already did for the vswitch's new generation. A stream client gets a new start record. An unfinished move of the attachment ends as aborted.
The simulator took every new epoch for a takeover; it now expects one at the active gateway after a loss of state.

**Remains.** During the partition, a tenant that reaches both sides alternates between their gateways, since the isolated one hears of no later epoch. A stream client that connected to the returning gateway at the heal lost 8 packets in one run, against 33 to 95 before, probably for that reason. An attachment that is still unconfirmed after a restore gets no new epoch, because its record cannot be written.

No fix of the first remainder was built. The isolated site gets the same messages as one that nobody has recovered, and that one must keep serving. Only the tenant's side sees both gateways,
and a stream client must accept a lower start record on a newer connection, because a recreated slice has one.

**Tests.** `AbandonedReplicas.TakeNoAttachmentFromTheRecoveredVSwitch`, and the expected failure `AbandonedFloatingAddress.KnownBugStaysActiveWhileItsSiteIsIsolated`
