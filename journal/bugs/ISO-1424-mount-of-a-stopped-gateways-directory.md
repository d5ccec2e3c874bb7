# ISO-1424: ISO-1221 remained if the former tenant's gateway was stopped (fixed)

**Found by** a model tester of [ISO-1221's fix](ISO-1221-mount-precedes-restart.md). A deleted tenant's directory was mounted on another's, and both gateways of the machine restarted. About 2,280 frames entered the wrong slice.

**Cause.** `check_socket_files` skipped a disconnected gateway, because its device numbers may be outdated.

**Fix.** The paths that such a gateway holds, and the machine's reserved ones, are resolved under the new process's own mounts. The process is refused if one is the file of one of its sockets, and has its stored path inside the file system. No stored device number is compared.

**Cost.** One more scan of the reservations for a new process with a Unix socket, and one of the attachments for each disconnected gateway of its machine.
A process that does not see the other tenant's path is not covered, which is ISO-1221's remainder.

**Test.** `VolumeTest.AMountOfAStoppedGatewaysDirectoryIsChecked` fails without the fix. The tester's script holds.
