# FN-171: a second recovery can reuse a recovery port (open)

**Found by.** Review of the design. It was not reproduced on real processes.

**Symptom.** A second recovery within the NAT's period allocates from the same recovery ports, although its copy may lack mappings there.

**Cause.** There is one reserve, and the checkpoint holds only the time of the latest loss.

**Options.** None was built. Each needs another field in the checkpoint.

| Option | Cost |
|---|---|
| Allocate nothing until the first period ends, then only ordinary ports. | No new TCP mapping for up to 126 minutes |
| Use another part of the reserve after each loss. | Fewer ports after the first loss, and the last part has the same bug |

Refusing the second `recover` would stop existing flows too, for the rest of the period.

**Test.** `NatTest.KnownBugASecondRecoveryReusesARecoveryPort`, an expected failure.
