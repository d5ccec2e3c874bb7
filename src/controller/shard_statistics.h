#pragma once

#include "zinnia/api.pb.h"

namespace zinnia {

// Replaces the consecutive shards of each vswitch in `statistics` with one endpoint that lists
// them. It has their sum if all of them have statistics.
void group_shard_statistics(proto::SliceStatistics& statistics);

}  // namespace zinnia
