// The link layer's part of a restart in place. The incarnation and the views continue, and so must
// every number that a peer remembers. Sessions and round-trip times start again.
#include "link/link.h"
#include "zinnia/restart.pb.h"

namespace zinnia {
namespace {

void save_range(const ByteQueue& queue, ByteRange range, proto::SavedLink::Range& saved) {
  saved.set_begin(range.begin);
  std::string& content = *saved.mutable_content();
  content.resize(range.end - range.begin);
  queue.read(range.begin, {reinterpret_cast<uint8_t*>(content.data()), content.size()});
}

}  // namespace

void Path::save_state(proto::SavedPath& saved) const {
  saved.set_sent_number(sent_number_);
  saved.set_acked_missing_count(acked_missing_count_);
  if (incarnation_.has_value()) {
    saved.set_peer_incarnation(incarnation_->data(), incarnation_->size());
  }
  saved.set_incarnation_hash(next_ack_.incarnation_hash);
  saved.set_highest_number(next_ack_.highest_number);
  saved.set_missing_count(next_ack_.missing_count);
  if (const Bottleneck bottleneck = find_bottleneck(true); !bottleneck.is_empty()) {
    saved.set_bottleneck(&bottleneck, sizeof(bottleneck));
  }
}

void Path::restore_state(const proto::SavedPath& saved) {
  sent_number_ = acked_number_ = saved.sent_number();
  acked_missing_count_ = saved.acked_missing_count();
  if (saved.peer_incarnation().size() == sizeof(Incarnation)) {
    incarnation_ = load<Incarnation>(view_string(saved.peer_incarnation()).data());
  }
  next_ack_ = {saved.incarnation_hash(), saved.highest_number(), saved.missing_count()};
  if (const Bottleneck bottleneck = Bottleneck::parse_bytes(view_string(saved.bottleneck()));
      bottleneck.window != 0) {
    interactive_control_.inherit_state(bottleneck, last_ack_time_);
  } else {
    expect_rate(1000.0 * bottleneck.carried_bytes_per_ms);
  }
}

void Outbox::save_state(proto::SavedGateway& saved) const {
  saved.set_next_nonce(next_nonce_);
  saved.set_feature_level(feature_level_);
  for (const auto& [address, tunnel] : tunnels_) {
    proto::SavedPath& path = *saved.add_paths();
    path.set_address(address.value);
    tunnel->path.save_state(path);
  }
}

// The keys of slice frames depend only on the slice and the incarnation, so no nonce may repeat.
void Outbox::restore_state(const proto::SavedGateway& saved) {
  next_nonce_ = saved.next_nonce();
  feature_level_ = std::clamp(saved.feature_level(), kMinFeatureLevel, kMaxFeatureLevel);
  for (const proto::SavedPath& path : saved.paths()) {
    get_tunnel({path.address()}).path.restore_state(path);
  }
}

proto::ForwardingEntry ForwardingTable::build_entry(EndpointId endpoint_id) const {
  const Location location = get_location(endpoint_id);
  proto::ForwardingEntry entry;
  entry.set_endpoint_id(endpoint_id);
  entry.set_epoch(location.view.epoch);
  entry.set_term(location.view.term);
  entry.set_generation(location.generation);
  entry.set_address(location.address.value);
  entry.set_version(get_fence(endpoint_id).version);
  entry.set_fence_epoch(get_fence(endpoint_id).epoch);
  entry.set_is_movable_attachment(is_movable_attachment(endpoint_id));
  for (const Address member : list_members(endpoint_id)) {
    entry.add_member_addresses(member.value);
  }
  if (const proto::EndpointGroup& group = get_group(endpoint_id); group.version() != 0) {
    *entry.mutable_group() = group;
  }
  return entry;
}

// The sender does not repeat bytes that were acknowledged as received.
void StreamReceiver::save_state(proto::SavedLink& saved) const {
  save_range(queue_, {position_, received_}, *saved.add_egress());
  for (const Range& range : ranges_) {
    proto::SavedLink::Range& entry = *saved.add_egress();
    save_range(queue_, {range.begin, range.end}, entry);
    entry.set_record(range.record);
  }
}

void StreamReceiver::restore_state(const proto::SavedLink& saved) {
  for (const proto::SavedLink::Range& range : saved.egress()) {
    queue_.write(range.begin(), view_string(range.content()));
    insert_range({range.begin(), range.begin() + range.content().size(), range.record()});
  }
  merge_ranges();
}

void Link::save_state(proto::SavedLink& saved) const {
  *saved.mutable_status() = build_link_status(slice_.forwarding, get_end(), admission_);
  saved.set_fence_version(admission_.fence.version);
  const SparseQueue& ingress = sender_.get_queue();
  save_range(ingress.get_bytes(), {ingress.get_begin(), ingress.get_end()},
             *saved.mutable_ingress());
  saved.set_ingress_committed(sender_.get_peer_committed());
  saved.set_segment_serial(sender_.stream_.get_serial());
  saved.set_stream_clock_offset_ns(sender_.get_clock_offset().count());
  receiver_.stream_.save_state(saved);
}

std::unique_ptr<Link> Link::restore_link(SliceContext& slice, EndpointCounters& counters,
                                         LinkEnd end, const proto::SavedLink& saved) {
  const proto::LinkStatus& status = saved.status();
  end.peer_generation = status.peer_generation();
  const PeerAdmission admission{{saved.fence_version(), status.fence_epoch()},
                                {status.accepted_epoch(), status.accepted_term()}};
  const auto ingress =
      std::make_shared<SparseQueue>(slice.local.allocator, saved.ingress().begin());
  ingress->append_records(view_string(saved.ingress().content()));
  auto link = std::make_unique<Link>(slice, counters, end, admission, saved.egress().at(0).begin(),
                                     ingress);
  link->sender_.inherit_peer_committed(saved.ingress_committed());
  link->sender_.stream_.set_serial(saved.segment_serial());
  link->sender_.set_clock_offset(
      std::clamp(Duration(saved.stream_clock_offset_ns()), -kMaxStreamClock, kMaxStreamClock));
  link->receiver_.stream_.restore_state(saved);
  link->stage_cursors(0);
  link->commit(0);
  return link;
}

}  // namespace zinnia
