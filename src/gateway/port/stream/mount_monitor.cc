#include "gateway/port/stream/mount_monitor.h"

#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <boost/asio/io_context.hpp>
#include <filesystem>
#include <fstream>
#include <limits>
#include <map>

namespace zinnia {
namespace {

constexpr const char* kMountInfoPath = "/proc/self/mountinfo";

struct MountEntry {
  std::string parent_id;
  // The source is empty for a mount that cannot hold a new socket.
  proto::MountTable::Mount mount;
  // By mount point.
  std::map<std::string, const MountEntry*> children;
};

bool has_mount_above(const MountEntry& parent, std::filesystem::path path) {
  while (path.has_relative_path()) {
    path = path.parent_path();
    if (parent.children.contains(path)) {
      return true;
    }
  }
  return false;
}

void add_visible_mounts(const MountEntry& entry, proto::MountTable& table) {
  if (!entry.mount.source().empty() && !entry.children.contains(entry.mount.mount_point())) {
    *table.add_mounts() = entry.mount;
  }
  for (const auto& [mount_point, child] : entry.children) {
    if (!has_mount_above(entry, mount_point)) {
      add_visible_mounts(*child, table);
    }
  }
}

proto::MountTable read_mount_table() {
  std::map<std::string, MountEntry> entries;
  std::ifstream file(kMountInfoPath);
  for (std::string id, parent_id, device, root, mount_point, options;
       file >> id >> parent_id >> device >> root >> mount_point >> options;
       file.ignore(std::numeric_limits<std::streamsize>::max(), '\n')) {
    MountEntry& entry = entries[id] = {parent_id};
    absl::CUnescape(mount_point, entry.mount.mutable_mount_point());
    // The root of a mounted namespace is not a path.
    if (options.starts_with("rw") && root.starts_with('/')) {
      absl::CUnescape(device + root, entry.mount.mutable_source());
    }
  }
  // The parent of the mounts whose own is not listed.
  MountEntry root;
  for (const auto& [id, entry] : entries) {
    const bool has_parent = entry.parent_id != id && entries.contains(entry.parent_id);
    (has_parent ? entries.at(entry.parent_id) : root).children[entry.mount.mount_point()] = &entry;
  }
  proto::MountTable table;
  add_visible_mounts(root, table);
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
