#pragma once

#include "zinnia/control.pb.h"

namespace zinnia {

// Whether the shard with `config` may use `map`, the group of its own vswitch. A switch gets the
// two separately, and a primary logs a configuration only after its followers have compiled it.
inline bool is_map_compatible(const proto::EndpointGroup& map, const proto::VSwitchConfig& config) {
  return map.min_config_version() <= config.version() &&
         map.steering().SerializeAsString() == config.shard().steering().SerializeAsString();
}

}  // namespace zinnia
