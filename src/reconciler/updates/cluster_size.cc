#include "reconciler/updates/cluster_size.h"

#include <fmt/format.h>

namespace zinnia::reconciler {

absl::Status check_cluster_size(const Step& step, const std::string& name,
                                const ReconcilerOptions& options) {
  const auto* write = find_value(step.writes, make_key(kSlicePrefix, name));
  if (write == nullptr) {
    return absl::OkStatus();
  }
  const proto::SliceRecord* stored = step.store.find_slice(name);
  const SliceSize before = stored != nullptr ? measure_slice(*stored) : SliceSize();
  const SliceSize after = measure_slice((*write)->slice());
  for (const auto& [field, limit, unit] :
       {std::tuple(&SliceSize::endpoint_count, options.max_endpoint_count,
                   "vswitches and attachments"),
        std::tuple(&SliceSize::spec_bytes, options.max_spec_bytes,
                   "bytes of slice specifications")}) {
    const size_t total =
        step.store.get_indexes().total_slice_size.*field - before.*field + after.*field;
    if (after.*field > before.*field && total > limit) {
      return absl::ResourceExhaustedError(fmt::format(
          "with slice {}, the cluster would exceed its limit of {} {}; delete or shrink a slice",
          name, limit, unit));
    }
  }
  return absl::OkStatus();
}

}  // namespace zinnia::reconciler
