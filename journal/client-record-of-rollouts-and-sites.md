# A client's record of rollouts, stops, detours and site loss

A model tester who wrote none of the code ran 33 cases on real processes of commit 57d58480. 27 passed, and 6 failed, with five causes.
Each case had its own network namespace, with nftables for the cuts, and a failure timeout of 400 ms. The scripts are not in the repository.

## The checker

A stream client, written from the manual, sent 200 UDP packets/s with 10 new flows/s through a NAT, and answered each from the other side.
The checker reads only that record. It reports loss, duplicates, reordering within a flow, another slice's packets, a changed or reused NAT port,
and a reply to another subscriber. It rejected an edited record for each of the seven. Only a site's loss, or a stop of a replica set's majority,
permits loss; flows older than 1 s must then still keep their ports, unless the copy's path had been cut.

## Promises and results

| Promise | Cases | Result |
|---|---|---|
| A rollout loses no packet, and takes no majority. | Two at once; beside a dead machine and a dead controller; during an evacuation; of the relays; with a remote replica | Passed |
| It stops at a failure and resumes. | A failing command, then `--exclude`; seven kills of the CLI; a resumption while the former command runs | OPS-193 |
| A machine's name is text. | Shell syntax, and a name that is not ASCII. The second hid the cases of a space, a slash and 139 bytes. | OPS-192 |
| `wait` is usable in scripts. | Restarts of gateways and of controllers in turn | OPS-194 |
| SIGTERM loses no packet. | Two or three replicas at once; no spare machine; a whole machine or site; with 2, 1 and 0 of 3 controllers; during a move | Passed |
| A move's counts are exact, and a tenant sees only its own. | Traffic sent entirely within a move, with 7 drops; an idle slice; ten commands with a tenant's certificate | Passed |
| Racks hold no majority, and an evacuation loses nothing. | Creation, drain, loss and return of a rack; an evacuation while a target is killed, and one with a remote replica | Passed |
| Detours lose and reorder nothing, with one writer. | Relays killed during 4 moves; 36 moves while relays flap; six partial partitions without a controller; a drain of the only relay | OPS-191 |
| A recovery keeps flows older than 1 s. | The site returns after a partition or a pause; a lost gateway; a restarted controller; a drain of the only copy | Passed |
| A recovered NAT reuses no lost port. | About 80 lost mappings, then a move, a failover, the site's restart or an update | FN-190 |

| Bug | How it showed |
|---|---|
| FN-190 | After the recovery, raising `recovery_ports` gave 11 lost ports to other subscribers in 6 s, and lowering the end of `ports` gave 6. Removing `remote_replica` gave 13 on 0d3bd6fd, and is refused since. |
| OPS-191 | `drain` called the only relay of a cut path safe to stop. Stopping it stopped all traffic. |
| OPS-192 | A name that `zinnia-switch` accepts failed the rollout halfway, with an error about `idempotency_key`. |
| OPS-193 | After a second Ctrl-C, the repeated rollout ran a second command for the machine beside the first. |
| OPS-194 | `wait controllers --all` returned while a restarted controller was still a learner. Stopping the next one then cost the store its majority. |

## Cases that were changed

- SIGTERM to the target of a move with `--copy-bytes-per-s 100` took the full 80 s, because the drain does not abort the move. The manual allows that,
  so the case now checks the exit after `--stop-timeout-s 4`, without loss.
- Restarts of a controller together with a gateway first met OPS-194. The other gateway had restarted 0.1 s before the quorum ended, and took nothing over in 30 s,
  although `wait slices` had returned. That case now waits for the voter and the standby itself, and OPS-194 has its own.

## Not covered

VXLAN, TCP, lanes, shards, feature level 2, `--take-over` from another host, `--gateways-in-place`, delayed or lossy paths, `max_rtt_ms`, forged relay headers,
the arithmetic of `get sites`, hot gateways, and all rates and delays. An attachment move's counts were checked only against an upper bound.
"One writer" was judged only by what the client received.
