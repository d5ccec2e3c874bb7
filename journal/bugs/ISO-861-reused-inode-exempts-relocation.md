# ISO-861: containers that exchanged their inode numbers took a reserved socket (fixed)

**Found by** a model tester of reservations, as a lead. Tests with fake switches showed two cases. In both, the new namespace of one gateway has the former inode number of a second one, which then starts in it.

| Case | Cause | Fix |
|---|---|---|
| Without cookies, as in release 0.3.0 | The second gateway's former process seemed to share that namespace, and a conflict that both processes have is exempt. | Without a cookie, that exemption does not apply to a reservation whose gateway has changed its namespace since. |
| With cookies, and the same tunnel address | The same inode number and address skipped every check. | The cookie must be the same too. |

**Cost.** If a gateway with a reservation really has entered the namespace of one without a cookie, the latter needs the release before it restarts with another tunnel address.

**Tests.** `RelocationTest.AReusedInodeNumberExemptsNoGatewayFromAReservation` and `ANewCookieIsARelocationDespiteTheSameInodeNumberAndTunnelAddress` fail without the fix.
