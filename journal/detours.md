# Detours through a third site

**Problem.** In `wan-path-cut`, cutting the path between two sites stopped their traffic for the whole 15.1 s, although both reached a third.

**Result.** The worst delay is 159 ms, in one run on a machine that was also compiling, with no packet lost. The base delay is 20 ms. The rest is the failure timeout, one round trip for the search, and two for the acknowledgements that reveal the gap and for its repair.

## Where the detour lives

| Option | Verdict |
|---|---|
| Forward a slice's messages through a switch that has its key | The relay would read packets, and each slice would search by itself. |
| Wrap the tunnel's encrypted datagrams | Chosen. Streams already repair loss and order, so a change of route needs no protocol, and logs, votes and proofs take the detour too. |

The header is 16 bytes, because the largest unsplit message left 18 bytes in a datagram of the minimum MTU.

## Authorization

| Option | Verdict |
|---|---|
| A session between each end and the relay | Sessions start from a shared slice key, which a relay lacks. Keeping them warm would cost probes for every candidate. |
| One key for the fabric, and a list of all switches at each relay | One stolen key opens every relay, and each registration would go to 2,000 switches. |
| A key per relay and tunnel, derived from the relay's secret | Chosen. The relay needs no list, and an end needs to know no site. The cost follows the tunnels that placements name. |

GMAC would be faster than SipHash, but the key outlives the sender's process, whose nonces start again. The relay's throughput has not been measured.

## Choices

- **The verdict `unreachable` does not wait for the search.** Waiting would add a round trip to every failover between sites. The price is a suspicion of about one round trip, which can cause an election, as any wrong suspicion can.
- **Route probes are outside the path's numbering.** Numbered probes on routes of different length would look like loss and reordering, and a first contact has no session to carry them.
- **A score instead of a timer for the return.** Each answer adds 1 and each loss subtracts 12. The same rule selects a relay for a lossy path, and keeps a switch whose own uplink is lossy from wandering between equally bad routes.
- **The peer follows.** Otherwise an end that only acknowledges would never notice the cut. It follows only a relay through which a probe has arrived since its own last change, so that the two ends do not pull each other back during a return.
- **A switch keeps former tickets.** Controllers with different views send different candidates. Each end probes its latest list, and answers on any of 16.

The direct path gains one predictable branch per send and per run of a peer's task, and nothing per datagram: the relay's marker replaces the version byte, which was already checked.
