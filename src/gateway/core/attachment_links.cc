#include "gateway/core/attachment_links.h"

#include "zinnia/restart.pb.h"

namespace zinnia {
namespace {

std::vector<LinkEnd> list_ends(const LinkEnd& port, const proto::EndpointGroup& shards) {
  if (!shards.has_steering()) {
    return {port};
  }
  std::vector<LinkEnd> ends;
  for (const proto::EndpointGroup::Member& shard : shards.members()) {
    LinkEnd& end = ends.emplace_back(port);
    end.link_id = derive_link_id(port.link_id, get_link_index(shards, shard.index()));
    end.peer_id = shard.endpoint_id();
  }
  return ends;
}

}  // namespace

void AttachmentLinks::adopt_link(std::unique_ptr<Link> link) {
  link->set_transmission_held(false);
  link->set_stall_listener([this] {
    has_stall_change_ = true;
    status_task_.wake();
  });
  links_.push_back(std::move(link));
}

size_t AttachmentLinks::find_index(EndpointId peer_id) const {
  return std::ranges::find(links_, peer_id,
                           [](const auto& link) { return link->get_end().peer_id; }) -
         links_.begin();
}

bool AttachmentLinks::keeps_link(const LinkEnd& former, const LinkEnd& port,
                                 const proto::EndpointGroup& shards) const {
  return std::ranges::any_of(list_ends(port, shards), [&](const LinkEnd& end) {
    return former.link_id == end.link_id && former.peer_id == end.peer_id &&
           former.generation == end.generation &&
           !former.is_reset_by(slice_.forwarding.get_location(end.peer_id).generation);
  });
}

void AttachmentLinks::update_links(const LinkEnd& port, const proto::EndpointGroup& shards,
                                   const proto::SliceLimits& limits) {
  LinkPointers former_links = std::exchange(links_, {});
  for (LinkEnd end : list_ends(port, shards)) {
    end.peer_generation = slice_.forwarding.get_location(end.peer_id).generation;
    const auto former = std::ranges::find_if(
        former_links, [&](const auto& link) { return link->get_end().link_id == end.link_id; });
    const bool has_former = former != former_links.end();
    const LinkEnd former_end = has_former ? (*former)->get_end() : LinkEnd{};
    if (former_end.peer_id == end.peer_id) {
      // The source of a handoff may have known a later one.
      end.peer_generation = std::max(end.peer_generation, former_end.peer_generation);
    }
    if (has_former && former_end.generation == end.generation &&
        !former_end.is_reset_by(end.peer_generation)) {
      adopt_link(std::move(*former));
      former_links.erase(former);
    } else {
      // A lane stays a witness of the views that its earlier sessions have accepted.
      const bool is_new_session = has_former && former_end.peer_id == end.peer_id &&
                                  former_end.peer_generation == end.peer_generation;
      const PeerAdmission admission{
          {}, is_new_session ? (*former)->get_admission().accepted_view : View{}};
      adopt_link(std::make_unique<Link>(slice_, counters_, end, admission, 0,
                                        std::make_shared<SparseQueue>(slice_.local.allocator, 0)));
    }
    links_.back()->set_end(end);
    links_.back()->set_limits(limits);
    links_.back()->follow_fence();
    // Without a log, the link's end needs no commit.
    links_.back()->stage_cursors(0);
    links_.back()->commit(0);
  }
  for (const auto& link : former_links) {
    link->get_sender().count_reset_drops();
  }
  selector_ = shards.has_steering()
                  ? std::make_unique<ShardSelector>(shards, get_logical_link_id(port.link_id))
                  : nullptr;
  shard_map_version_ = shards.version();
  barrier_.follow_links(shards, links_, [&](LinkSender& source) {
    source.queue_records(kRouteMarker, 0);
    slice_.moves.report_move();
  });
}

uint64_t AttachmentLinks::count_uncommitted_bytes() const {
  uint64_t byte_count = 0;
  for (const auto& link : links_) {
    byte_count += link->get_sender().count_uncommitted_bytes();
  }
  return byte_count;
}

bool AttachmentLinks::is_ingress_freed() const {
  return std::ranges::all_of(links_, [](const auto& link) {
    return link->get_sender().get_queue().get_begin() == link->get_sender().get_cursor();
  });
}

bool AttachmentLinks::has_released_cursors() const {
  return std::ranges::all_of(links_, [](const auto& link) {
    return link->get_sender().get_range_source().limit == link->get_sender().get_cursor() &&
           link->get_receiver().get_committed() == link->get_receiver().get_cursor();
  });
}

bool AttachmentLinks::update_status() {
  const bool has_passed_barrier = barrier_.is_waiting() && barrier_.release_target();
  return std::exchange(has_stall_change_, false) || has_passed_barrier;
}

void AttachmentLinks::watch_peers(EndpointId peer_id) {
  // A path keeps its state only while some watch exists.
  const std::vector<PeerMonitor::Watch> former_watches = std::exchange(watches_, {});
  for (size_t index = 0; index < std::max<size_t>(size(), 1); ++index) {
    const Location peer =
        slice_.forwarding.get_location(empty() ? peer_id : links_[index]->get_end().peer_id);
    if (peer.view.epoch != 0) {
      watches_.push_back(slice_.watch_peer(peer.address));
    }
  }
}

void AttachmentLinks::add_status(proto::AttachmentStatus& status) const {
  for (const auto& link : links_) {
    proto::LinkStatus& entry =
        link == links_.front() ? *status.mutable_link() : *status.add_shard_links();
    entry = build_link_status(slice_.forwarding, link->get_end(), link->get_admission());
    entry.set_is_stalled(link->get_sender().is_stalled());
    entry.set_shard_map_version(barrier_.is_waiting() ? 0 : shard_map_version_);
  }
}

void AttachmentLinks::save_state(proto::SavedAttachment& saved) const {
  for (const auto& link : links_) {
    link->save_state(link == links_.front() ? *saved.mutable_link() : *saved.add_shard_links());
  }
}

void AttachmentLinks::restore_state(const proto::SavedAttachment& saved, const LinkEnd& port,
                                    const proto::EndpointGroup& shards) {
  const std::vector<LinkEnd> ends = list_ends(port, shards);
  for (int index = 0; index <= saved.shard_links_size() && std::cmp_less(index, ends.size());
       ++index) {
    adopt_link(Link::restore_link(slice_, counters_, ends[index],
                                  index == 0 ? saved.link() : saved.shard_links(index - 1)));
  }
}

}  // namespace zinnia
