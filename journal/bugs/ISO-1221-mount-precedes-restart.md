# ISO-1221: a mount that preceded a gateway's restart was not checked (fixed, with a remainder)

**Found by** a model tester of ISO-1025's fix. A deleted tenant's directory was mounted on another tenant's while the gateway ran. After its restart, about 1,690 frames entered the wrong slice.

**Cause.** A new process was compared with the latest mounts of its predecessor, which had already reported the change.

**Fix.** `check_socket_files` resolves every held and reserved path of the machine's connected gateways under their present mounts, and refuses a new process if one of its sockets is another slice's file under another path.
It needs no former table. Comparing with the table of the last registration was rejected, unbuilt: a volume that was mounted since then would bring GW-1100 back at the next reboot.

**Cost.** Each new process of a gateway with a Unix socket costs one scan of the attachments and reservations for each connected gateway of its machine.

**What remains,** by reading. A running gateway opens a port under changed mounts without a check. A volume that is moved, and so has left its former path, is not recognized at the restart.

**Test.** `VolumeTest.AMountThatPrecedesTheRestartIsChecked` fails without the fix. The tester's script holds in both cases. Expected failure: `VolumeTest.KnownBugAVolumeThatMovesBeforeTheRestartIsNotChecked`.
