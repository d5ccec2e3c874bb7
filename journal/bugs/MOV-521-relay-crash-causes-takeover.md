# MOV-521: a relay's crash or SIGTERM caused a takeover although the direct path worked (fixed)

**Found by** a model tester of sites. The return from the detour took 0.5 to 1.4 s, a healthy gateway was replaced, and 140 to 600 packets were lost.

**Cause.** An end followed its peer onto a relay, but not back. One that only acknowledged kept using the dead relay until its own idle check failed. A relay without endpoints also skipped its drain on SIGTERM.

**Fix.** An end returns as soon as a datagram arrives directly, if its own probes of the direct route have been answered within 0.4 s. Without that condition, a peer that had fallen back to a cut path would have drawn it off a working relay.
A switch that has relayed within 20 s drains on SIGTERM. With that alone, each stop waited for the doubling hysteresis, up to 51 s. A stopping relay is therefore withdrawn, and a tunnel leaves a withdrawn relay after 24 direct answers.

**Cost.** One branch for each datagram. The only relay of a detour now waits for the return, or for `--stop-timeout-s`.

**Tests.** `DetourTest.ReceiverFollowsItsPeerBackFromAFailedRelay` takes 2.0 s without the fix, and expects 20 ms. For SIGTERM, the project tests only that a relay records its use; the finder's script tests the drain.

**A side effect (fixed),** found by a model tester of the fix. SIGTERM of a relay, 1 s after the direct path has healed, made a healthy primary fail over in
25 of 27 rounds. No packet was lost.

Each end probes a withdrawn relay until it leaves it. The end that had left first took those probes for its peer's change of route, and followed it back to the relay.
That the relay's drain ended meanwhile, so that it exited under that tunnel, is inferred. An end now follows its peer to a relay that is none of its own candidates only while its own route has failed or is degraded.

`DetourTest.EndThatHasLeftAWithdrawnRelayDoesNotFollowItsPeerThere` fails without that.
