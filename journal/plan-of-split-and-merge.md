# Plan of split and merge

## Data plane

Built and tested (tests/shard/bucket_copy_test.cc: 30 transfers under traffic between two pipelines with different clocks; it fails without deletions or without the expiry filter, as in rule T1):
state/entry_copier (bounded scan, changes from the undo log, insertion by key, erasure without handlers), Function::get_entry_addresses and shift_entry_times (instead of TableTraits),
Pipeline::copy_buckets and related calls, for the firewall, meter, policer and NAT. No primary calls it; apply_entries has no fuzz target.

Not built, in order:

1. Entries: load balancer (count_deadline, flow counts, mac_index, affinity), Reassembler, TcpTracker (its key has no address), NAT pending errors, identification counters, mapping log;
   the meter's and policer's ICMP-error keys can exist in both shards. Copied entries still count toward limits and appear in `flows` and in the NAT's and load balancer's sweeps.
2. Primary: a transfer state in Checkpoint (buckets, target, phase, cursor); BatchProcessor calls copy_bucket_changes before append_record and queues a new SiblingRecordType, which must never be dropped
   (sibling records use offer_packet today). Call set_transferring from apply_checkpoint and restore.
3. Cut-over (T2, T3): the source logs the next group version (find_peer_groups already prefers the higher logged one); check_steering then relays instead of counting wrong_shard; fragments must be relayed too.
4. Markers (T4 to T9) in LinkReceiver, gateways and lanes (N5, N7); a link from a shard to itself for hairpinning (T6).
5. A running unsharded vswitch: add Steering.Range entries for subscribers paired elsewhere.

## Control plane

1. The map is SliceRecord.VSwitch.shards. Add one `transfer` to SliceRecord (source, target, buckets, phase, operation ID), which serializes it with `apply`. Add `split` and `merge` to OperationRequest; dry run, cancel and history come with OperationRecord.
2. Split: append a member without buckets, call create_shard(), wait for protection, then copy and arm. Record the map that the source reports as committed. Merge: transfer all buckets, close the links with LinkCloser, then erase as in erase_obsolete_endpoints().
3. Compare `shards.version` in Distributor::handle_slice_change, is_ahead() and is_slice_outdated(); today they see only generations and configuration versions. A switch must also refresh its outline on it.
4. Running unsharded vswitch: it already has shard 0's IDs. Create a group of one with compile_shard_map(), and raise config.version, because config.shard is derived at sending.
5. Lift the refusals in check_sharding() (reconciler and validator). The lab's list_shard_names() must then read views, not the spec. A `flows` cursor holds a shard's position, so it must fail when the map changes.
