# GW-724: writing out a default of a VXLAN address reopened the port

**Found by** a model tester of the fix of [GW-500](GW-500-explicit-default-reopens-port.md).

**Symptom.** After `remote: 172.16.0.2` became `172.16.0.2:4789`, a floating address lost 510 frames uncounted, and the VNI in use was listed as reserved.

**Cause.** The gateway's port, the claims, the reservations and `diff` all compare the text of the addresses.

**Fix.** `apply` keeps the stored text if the parsed addresses are equal, so none of them sees a change, and neither does a gateway of an earlier release.

**Cost.** An export shows the former text.

**Test.** `DefaultAddressTest`. The tester's script with a floating address loses nothing.

## Unix sockets

**Symptom.** An update from an absolute path to the relative one of the same file disconnected the client, and lost its frames.

**Fix.** `apply` keeps the stored text of a path that differs only by `.`, `..` or repeated slashes. For any other path the gateway keeps its port if that path names the open socket's file,
as through the working directory, `/var/run` or a bind mount. `diff` cannot resolve those, so it answers `unknown` if only the directory changes.

**Rejected, and not built.** Keeping the stored text for those too: they name one file only while the gateway keeps its working directory and mounts, and an operator may change the spelling for just that reason.

**Cost.** The former spelling is listed as reserved until `zinnia release`. A gateway of release 0.3.0 still reopens its port for such a path.

**Tests.** `test_another_spelling_of_a_socket_path_keeps_the_client`, `DefaultAddressTest.AnotherNotationOfASocketPathChangesNothing` and `DiffTest.AnotherDirectoryOfAUnixSocketMayNameTheSameFile` fail without the fix.

**GW-1004.** A model tester of that fix found that the listener kept its first path. Once that path's mount had ended, the next alias reopened the port. The listener now follows each alias:
`test_a_socket_stays_open_after_the_mount_of_its_former_path_has_ended` in `namespaces.bind_mount`.
