#include "planner/slice_filter.h"

namespace zinnia::planner {

bool admit_slice(const Fleet& fleet, const Assignment& assignment, Index slice,
                 SliceFilter& filter) {
  if (!filter || slice == kNoIndex) {
    return true;
  }
  std::vector<EndpointPlacement> placements;
  for (const Index vswitch : fleet.slices[slice].vswitches) {
    for (const uint64_t id : fleet.vswitches[vswitch].ids) {
      placements.push_back({id, assignment.get_replicas(vswitch)});
    }
  }
  for (const Index attachment : fleet.slices[slice].attachments) {
    placements.push_back({fleet.attachments[attachment].id, assignment.get_gateways(attachment)});
  }
  return filter(slice, placements);
}

}  // namespace zinnia::planner
