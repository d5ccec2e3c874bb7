#pragma once

#include <map>

#include "base/drop_counters.h"
#include "base/function_guard.h"
#include "link/forwarding_table.h"
#include "link/link_message.h"
#include "link/move_notifier.h"
#include "link/restart_notices.h"
#include "link/time/time_record.h"
#include "runtime/activity_meter.h"
#include "runtime/pause_detector.h"
#include "stream/stream_receiver.h"
#include "tunnel/path/peer_monitor.h"

namespace zinnia {

class CapacityCheck;
struct ChainScratch;

// What all endpoints on a switch share.
struct SwitchContext {
  // How much later than the round trip a reply may be because threads wait for CPUs.
  Duration get_contention_margin() const {
    return scheduler.is_cpu_contended() ? kContendedAckMargin : Duration{};
  }

  // A member whose process has restarted is unreachable.
  PathState get_path_state(const proto::Member& member) const {
    Incarnation expected{};
    member.incarnation().copy(reinterpret_cast<char*>(expected.data()), expected.size());
    return monitor.get_state(Address{member.address()}, expected);
  }

  Address address;
  Incarnation incarnation;
  Duration failure_timeout;
  PageAllocator& allocator;
  Scheduler& scheduler;
  Outbox& outbox;
  PeerMonitor& monitor;
  // See NodeOptions.
  uint64_t machine_id = 0;
  size_t max_literal_batch_bytes = 0;
  // Required by a primary.
  FunctionGuard* guard = nullptr;
  // For bytes that normally live for one poll.
  PageAllocator& transient_allocator = allocator;
  ActivityMeter activity;
  PauseDetector pauses;
  // See Node::transfer_primaries().
  bool is_stopping = false;
  // Scratch space for the running task.
  RecordBatch batch;
  ByteVector record;
  ByteVector edits;
  // Null until the switch has a replica.
  std::shared_ptr<ChainScratch> chain_scratch;
};

// What the endpoints of one slice on a switch share. An endpoint can reach no other slice's key or
// forwarding table.
struct SliceContext {
  SliceContext(SwitchContext& switch_context, SliceId slice_id)
      : local(switch_context), cipher(slice_id, switch_context.incarnation) {}

  MessageWriter get_writer(Address destination) const {
    return {local.outbox, cipher, destination};
  }

  // The measured round-trip time to `address`, or a guess that is too short rather than too long.
  Duration estimate_rtt(Address address) const {
    return local.monitor.get_rtt(address).value_or(200us);
  }

  // The same with a long guess, for the first request on a path. A drain starts many of those at
  // once, and their paths may share one narrow link.
  Duration estimate_first_contact_rtt(Address address) const {
    return local.monitor.get_rtt(address).value_or(address == local.address ? 0ms : 10ms);
  }

  PeerMonitor::Watch watch_peer(Address address, Task* listener = nullptr) const {
    return address == local.address ? nullptr : local.monitor.watch_peer(address, cipher, listener);
  }

  void send_redirect(Address destination, EndpointId endpoint_id) const {
    get_writer(destination)
        .send_message(MessageType::kRedirect, view_object(forwarding.build_redirect(endpoint_id)));
  }

  // Empty if there is none.
  ByteRange get_quarantine(const LinkStreamId& stream) const {
    const auto entry = quarantines.find(stream);
    return entry == quarantines.end() ? ByteRange{} : entry->second;
  }

  SwitchContext& local;
  SliceAccount account;
  // Without it, messages within this switch are encoded like all others.
  LocalPrimaries* local_primaries = nullptr;
  MoveNotifier moves{*this};
  // The latest Quarantine of each stream.
  std::map<LinkStreamId, ByteRange> quarantines;
  ForwardingTable forwarding;
  SliceCipher cipher;
  // Each adds and removes itself.
  std::vector<CapacityCheck*> capacity_checks;
  // From the latest update of each moving endpoint.
  std::map<EndpointId, std::vector<proto::SiteTraffic>> site_traffic;
  RestartNotices restart_notices;
  // The untransmitted bytes of all its links, in whole pages. See LinkSender::get_allowed_size().
  uint64_t backlog_size = 0;
};

// The traffic counters of one endpoint on one switch.
struct EndpointCounters {
  uint64_t packets_in = 0;
  uint64_t bytes_in = 0;
  uint64_t packets_out = 0;
  uint64_t bytes_out = 0;
  uint64_t retransmitted_bytes = 0;
  uint64_t skipped_gaps = 0;
  uint64_t skipped_bytes = 0;
  DropCounters drops;
};

}  // namespace zinnia
