# ISO-1225: a reservation missed its machine in a new network namespace or site (fixed, with a remainder)

**Found by** a model tester of reservations. A gateway moved away, and its former machine got another with the same IP address. Another slice got the TCP port there, and about 800 frames leaked in each direction.

| Case | Cause | Fix |
|---|---|---|
| A new network namespace | A reservation covered every namespace only while its gateway's name was disconnected. | It does so unless that gateway is connected from the same machine. |
| Another `--site` | Different sites counted as different machines. | A reservation's machine is also one with its name and its tunnel IP address or namespace cookie. |

**Cost.** Until the release, no container on the former machine gets the address anew.

**What remains.** Only the reservation of a replaced process has a tunnel address, and the initial namespace has no cookie. The name alone was not used, because nothing makes machine names unique across sites.
Addresses that a slice still holds are not compared across sites either. Expected failure: `FormerMachineTest.KnownBugTheReservationOfADeletedSliceMissesANewSite`.

**Tests.** The other two tests of `FormerMachineTest` fail without the fix. The tester's script holds in both cases.
