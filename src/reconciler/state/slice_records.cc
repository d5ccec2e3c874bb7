#include "reconciler/state/slice_records.h"

#include <fmt/format.h>
#include "base/suggestion.h"
#include "reconciler/state/endpoint_groups.h"
#include "spec/shard_names.h"

namespace zinnia::reconciler {

absl::StatusOr<const proto::SliceRecord*> get_slice_record(const StoreCache& store,
                                                           const std::string& name) {
  if (const proto::SliceRecord* slice = store.find_slice(name)) {
    return slice;
  }
  return absl::NotFoundError(fmt::format("unknown slice \"{}\"", name));
}

absl::StatusOr<std::vector<const proto::VSwitchRecord*>> select_vswitches(
    const StoreCache& store, const std::string& slice_name, const std::string& vswitch_name) {
  const auto slice = get_slice_record(store, slice_name);
  if (!slice.ok()) {
    return slice.status();
  }
  std::vector<const proto::VSwitchRecord*> vswitches;
  std::vector<std::string> names;
  for (const EndpointId id : list_shard_ids(**slice)) {
    if (selects_shard(vswitch_name, names.emplace_back(get_shard_name(**slice, id)))) {
      vswitches.push_back(store.find_vswitch(id));
    }
  }
  if (vswitches.empty()) {
    return absl::NotFoundError(fmt::format("slice {} has no vswitch \"{}\"; {}", slice_name,
                                           vswitch_name, suggest_name(vswitch_name, names)));
  }
  return vswitches;
}

bool is_shard_merged(const StoreCache& store, const proto::MoveRecord& move) {
  const proto::MoveView& view = move.view();
  return !view.has_resharding() && is_shard_name(view.vswitch()) &&
         store.find_vswitch(move.vswitch_id()) == nullptr &&
         select_vswitches(store, view.slice(), std::string(strip_shard_index(view.vswitch()))).ok();
}

uint64_t allocate_endpoint_id(Step& step) {
  return step.allocate_id() + step.store.get_meta().endpoint_id_offset();
}

}  // namespace zinnia::reconciler
