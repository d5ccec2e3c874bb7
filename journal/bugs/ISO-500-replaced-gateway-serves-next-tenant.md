# ISO-500: a replaced gateway process wrote a released tenant's frames to the next tenant's client (fixed)

**Found by** a model tester of lanes. A paused gateway was replaced on its machine with another tunnel port. `release` succeeded, and the former process later wrote 580 to 1,078 frames of the former tenant to the next one's client.

**Cause.** Only VXLAN addresses needed a forced release after such a replacement, on the theory that other ports need a connection. A paused process keeps its listening socket, and accepts one.

**Fix.** Every kind of address needs `--force` unless the successor proves the former process's exit by binding its tunnel address.

**Cost.** A gateway that restarts with another address, machine or namespace leaves one reservation for each of its addresses.

**Test.** `ForgottenClaimsTest.AReplacedProcessOnTheSameMachineNeedsAForcedRelease` fails without the fix for a Unix socket, a TCP socket and a TAP device.
