#pragma once

#include <vector>

#include "zinnia/control.pb.h"

namespace zinnia {

// An update takes the packet thread up to 100 us, and a machine's repair sends hundreds at once.
inline constexpr int kMaxUpdatesPerPart = 2;

// Divides the vswitch updates of `message` among messages between which packets can be served. The
// first one has the feature level. The last has all other fields, which a node applies afterwards.
inline std::vector<proto::ControllerMessage> split_message(proto::ControllerMessage message) {
  std::vector<proto::ControllerMessage> parts(1);
  parts.front().set_feature_level(message.feature_level());
  for (proto::VSwitchUpdate& update : *message.mutable_vswitches()) {
    if (parts.back().vswitches_size() == kMaxUpdatesPerPart) {
      parts.emplace_back();
    }
    *parts.back().add_vswitches() = std::move(update);
  }
  message.mutable_vswitches()->Swap(parts.back().mutable_vswitches());
  parts.back() = std::move(message);
  return parts;
}

}  // namespace zinnia
