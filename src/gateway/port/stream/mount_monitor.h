#pragma once

#include <boost/asio/posix/stream_descriptor.hpp>

#include "transport/event_loop.h"
#include "zinnia/control.pb.h"

namespace zinnia {

// Follows the writable mounts of this process. It accesses no mounted file system, so none can
// block it.
class MountMonitor {
 public:
  // `on_change` runs on `loop` after each change of get_table().
  MountMonitor(EventLoop& loop, std::function<void()> on_change);

  const proto::MountTable& get_table() const { return table_; }

 private:
  // Returns whether the table has changed.
  bool update_table();

  boost::asio::posix::stream_descriptor descriptor_;
  std::function<void()> on_change_;
  proto::MountTable table_;
};

}  // namespace zinnia
