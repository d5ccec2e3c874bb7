#include "replication/sibling_reporter.h"

namespace zinnia {
namespace {

constexpr Duration kExchangeInterval = 10ms;

}  // namespace

void SiblingReporter::start_turn(GuardedPipeline& pipeline, QueueReport queue_report, Time now) {
  if (now < next_exchange_) {
    return;
  }
  next_exchange_ = now + kExchangeInterval;
  const LinkGroup siblings = links_.get_siblings();
  std::vector<uint32_t> link_indexes;
  std::vector<uint32_t> serials;
  bool is_complete = false;
  size_t recipient_count = 0;
  const EndpointId retiring_id = get_retiring_shard_id(*state_.get_metadata().find_shards());
  for (uint32_t index = siblings.begin; index < siblings.end; ++index) {
    if (const LinkEnd& end = links_[index]->get_end();
        end.id == retiring_id || end.peer_id == retiring_id) {
      continue;
    }
    ++recipient_count;
    // Reports would fill the link of an unavailable sibling, and keep a closing one from draining.
    if (const LinkSender& sender = links_[index]->get_sender();
        !sender.is_stalled() && !sender.is_nearly_full() &&
        !closures_.stops_input(sender.get_end())) {
      link_indexes.push_back(index);
      serials.push_back(state_.get_links()[index].serial);
      is_complete |= std::ranges::count(informed_serials_, serials.back()) == 0;
    }
  }
  const std::optional<ByteVector> report =
      pipeline.share_values(state_.get_clock(now), is_complete);
  informed_serials_ = report.has_value() ? std::move(serials) : std::vector<uint32_t>();
  needs_exchange_ =
      informed_serials_.size() < recipient_count || state_.get_pipeline().has_changing_values();
  if (report.has_value() && !report->empty()) {
    for (const uint32_t index : link_indexes) {
      queue_report(index, *report);
    }
  }
}

Time SiblingReporter::finish_turn(uint64_t log_position) {
  needs_exchange_ |= std::exchange(log_position_, log_position) != log_position;
  return needs_exchange_ ? next_exchange_ : kNever;
}

}  // namespace zinnia
