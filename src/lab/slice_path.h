#pragma once

#include <string>
#include <vector>

#include "zinnia/slice.pb.h"
#include "zinnia/traffic.pb.h"

namespace zinnia::lab {

// The vswitches on the shortest route through the links of `slice` from the attachment
// path.client() to path.server(), in order. Empty if there is no route.
std::vector<std::string> list_path_vswitches(const proto::SliceSpec& slice,
                                             const proto::TrafficPath& path);

}  // namespace zinnia::lab
