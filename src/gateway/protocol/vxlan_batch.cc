#include "gateway/protocol/vxlan_batch.h"

namespace zinnia {
namespace {

// Bounds the search for an aggregate that a frame can join.
constexpr size_t kMaxCandidateCount = 8;

bool can_join(const VxlanBatch::Aggregate& aggregate, size_t frame_size, OuterFields fields,
              bool is_newest) {
  const size_t segment_size = aggregate.frames.front().size();
  const size_t new_count = aggregate.frames.size() + 1;
  // A shorter frame closes the aggregate, so it joins only at the end of its own flow's run.
  const bool has_valid_size =
      frame_size == segment_size ||
      (frame_size < segment_size && is_newest && fields.flow_hash == aggregate.fields.flow_hash);
  return has_valid_size && aggregate.frames.back().size() == segment_size &&
         fields.traffic_class == aggregate.fields.traffic_class &&
         new_count <= VxlanBatch::kMaxAggregateFrameCount &&
         new_count * (kVxlanHeaderSize + segment_size) <= VxlanBatch::kMaxAggregateSize;
}

}  // namespace

void VxlanBatch::clear_frames() {
  count_ = 0;
  flow_indexes_ = {};
  for (std::vector<uint32_t>& indexes : port_indexes_) {
    indexes.clear();
  }
}

void VxlanBatch::add_frame(Bytes frame, OuterFields fields, bool may_aggregate) {
  if (fields.has_unknown_flow) {
    // It passes no frame, and none passes it.
    flow_indexes_.fill(count_);
  }
  std::vector<uint32_t>& indexes = port_indexes_[fields.get_source_port_index()];
  uint32_t& flow_index = flow_indexes_[fields.flow_hash >> 24];
  const auto candidates =
      std::span(indexes).last(may_aggregate ? std::min(indexes.size(), kMaxCandidateCount) : 0);
  // The earliest one leaves the most choices for the flow's next frame.
  const auto found = std::ranges::find_if(candidates, [&](uint32_t index) {
    return index >= flow_index &&
           can_join(aggregates_[index], frame.size(), fields, index == indexes.back());
  });
  if (found != candidates.end()) {
    flow_index = *found;
  } else {
    flow_index = count_++;
    indexes.push_back(flow_index);
    aggregates_.resize(std::max(aggregates_.size(), count_));
    aggregates_[flow_index].frames.clear();
  }
  aggregates_[flow_index].fields = fields;
  aggregates_[flow_index].frames.push_back(frame);
}

}  // namespace zinnia
