# SEC-3: deleting a busy TAP device crashed the gateway

**Found by** a model tester of gateways.

**Symptom.** SIGSEGV in `Poller::dispatch_events`, after 4 to 12 deletions of four TAP devices under heavy input.

**Cause.** A read failed with `EBADFD`, and the port unwatched its descriptor. The same call had already read 64 KiB, so it then
retained its event, which stored a pointer to its handler. The port's destructor saw no descriptor to unwatch, and left the pointer.

**Fix.** `Poller` had such pointers in four places: the kernel's epoll set, the events of the last wait, the retained events and the
running handler. All four now hold an ID that is never reused, and a handler's destructor removes its ID. A deleted device also
retains no event.

**Cost.** One hash lookup per event; not measured.

**Tests.** `PollerTest.AHandlerThatRetainsAfterUnwatchingMayBeDestroyed` and `AHandlerMayBeDestroyedBetweenAWaitAndItsDispatch`.
