#include "switch/mount_monitor.h"

#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <boost/asio/io_context.hpp>
#include <fstream>
#include <limits>

namespace zinnia {
namespace {

constexpr const char* kMountInfoPath = "/proc/self/mountinfo";

proto::MountTable read_mount_table() {
  proto::MountTable table;
  std::ifstream file(kMountInfoPath);
  for (std::string id, device, root, mount_point, options;
       file >> id >> id >> device >> root >> mount_point >> options;
       file.ignore(std::numeric_limits<std::streamsize>::max(), '\n')) {
    // The root of a mounted namespace is not a path.
    if (options.starts_with("rw") && root.starts_with('/')) {
      proto::MountTable::Mount& mount = *table.add_mounts();
      absl::CUnescape(mount_point, mount.mutable_mount_point());
      absl::CUnescape(device + root, mount.mutable_source());
    }
  }
  return table;
}

}  // namespace

MountMonitor::MountMonitor(EventLoop& loop, std::function<void()> on_change)
    : descriptor_(loop.get_context()), on_change_(std::move(on_change)) {
  boost::system::error_code error;
  if (descriptor_.assign(open(kMountInfoPath, O_RDONLY | O_CLOEXEC), error)) {
    spdlog::warn("cannot watch {}, so `apply` may miss that two socket paths name one file",
                 kMountInfoPath);
  }
  update_table();
}

bool MountMonitor::update_table() {
  // Starting the wait consumes a pending event, so it precedes the read.
  descriptor_.async_wait(boost::asio::posix::stream_descriptor::wait_error,
                         [this](boost::system::error_code error) {
                           if (!error && update_table()) {
                             on_change_();
                           }
                         });
  const proto::MountTable previous = std::exchange(table_, read_mount_table());
  return previous.SerializeAsString() != table_.SerializeAsString();
}

}  // namespace zinnia
