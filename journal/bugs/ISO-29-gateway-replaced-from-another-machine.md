# ISO-29: a replaced gateway sent a former tenant's frames

**Symptom.** A gateway was paused, and a process on another machine took its name. `zinnia release` succeeded, and the next slice got the VNI. The paused process resumed and sent 60 frames into it.

**Cause.** Any new registration counted as proof that the former process had ended.

**Fix.** A registration from another machine reserves the former one's VXLAN addresses as `delete switch` does, so their release needs `--force`.

**What remains.** A second process on the same machine still counts as a restart, even if the first is only paused.

**Cost.** Such a registration reads all attachments, and writes one more record.

**Test.** `ReservationsTest.AGatewayThatIsReplacedFromAnotherMachineNeedsAForcedRelease`.
