# FN-1700: a shared affinity ends another service's affinity

**How it showed.** Reading `ClientAffinity::record_backend` suggested two cases, and a test confirmed each. No release has the bug.

- Port 500 has `affinity_timeout_s: 600`, and port 4500 has 10. A flow to port 4500 after 20 s selects a backend freely, and overwrites the affinity of port 500.
- A service has two backends with one address. A flow of another service replaces the client's backend with the first of them.

**Cause.** Each service's entry had its own timeout, although any of them could overwrite all others. The overwrite ignored the present entry.

**Fix.** The services of a group take their longest timeout. An entry keeps its backend if that has the selected address, and is never given one that drains.

**Cost.** One more lookup per sharing service, for each new flow.

**Test.** `SharedAffinityTest.*`. Both tests failed before the fix.
