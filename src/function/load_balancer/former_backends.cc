#include "function/load_balancer/former_backends.h"

namespace zinnia {
namespace {

constexpr size_t kMaxFormerBackendCount = 65536;

}  // namespace

void FormerBackends::record_backend(const SocketAddress& address, Time flow_end) {
  write_entry({address}, get_tick(flow_end + kReplacedPortHold) + 1);
}

std::vector<SocketAddress> FormerBackends::list_backends() const {
  std::vector<SocketAddress> backends;
  for (Slot cursor = 0; cursor != kNoSlot;) {
    cursor = addresses_.scan_entries(cursor, kMaxFormerBackendCount, [&](const auto& entry) {
      backends.push_back(entry.key.address);
    });
  }
  return backends;
}

void FormerBackends::import_entry(const uint8_t* bytes) {
  const auto entry = load<Addresses::Entry>(bytes);
  write_entry(entry.key, entry.deadline);
}

void FormerBackends::write_entry(const Key& key, Tick deadline) {
  const auto entry = addresses_.find_stored_entry(key);
  if (entry ? entry->deadline < deadline : addresses_.get_entry_count() < kMaxFormerBackendCount) {
    addresses_.write_entry(entry, key, 0, deadline);
  }
}

}  // namespace zinnia
