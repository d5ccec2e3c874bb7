# ISO-29: a replaced gateway sent a former tenant's frames

**Symptom.** A gateway was paused, and a process on another machine took its name. `zinnia release` succeeded, and the next slice got the VNI. The paused process resumed and sent 60 frames into it.

**Cause.** Any new registration counted as proof that the former process had ended.

**Fix.** A registration from another machine reserves the former one's VXLAN addresses as `delete switch` does, so their release needs `--force`.

**The same machine.** That fix still took a second process on the same machine for a restart. With another tunnel port it started beside the paused one,
and the release succeeded. The paused process then sent 21 frames into the next tenant's VNI.

A paused process keeps its tunnel socket, so the kernel refuses its address to a second one. A registration now counts as a restart only with the same machine,
network namespace, listen address and advertised address. A lock on the gateway's name was rejected: it cannot span containers, and two clusters on one machine may use the same name.
A container that gets a new network namespace at each start therefore needs `--force` for its earlier VNIs.

**Cost.** Such a registration reads all attachments, and writes one more record.

**Test.** `ReservationsTest.AGatewayThatIsReplacedFromAnotherMachineNeedsAForcedRelease` and `OnlyASuccessorOnTheSameTunnelSocketCountsAsARestart`; `test_a_second_process_...` in `namespaces.vni_release`.
