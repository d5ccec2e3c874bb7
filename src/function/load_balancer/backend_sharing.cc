// What the BackendPools of a vswitch's shards tell each other.
#include <numeric>

#include "function/load_balancer/backend_pool.h"

namespace zinnia {
namespace {

// The shared value of a backend, whose ID is a hash and so differs from those of FlowLimiter.
constexpr uint64_t kHealthMask = 3;
constexpr uint64_t kFailedLastCheckFlag = 4;
// The two above are valid.
constexpr uint64_t kCheckedFlag = 8;
// A shard that does not send the checks has had flows of the backend.
constexpr uint64_t kUsedFlag = 16;

}  // namespace

bool BackendPool::sends_checks(const ServiceSettings& service) const {
  return shard_ == nullptr || shard_->owns_bucket(shard_->get_steering().get_address_bucket(
                                  service.address.get_address()));
}

uint64_t BackendPool::get_sibling_flags(uint64_t backend_id) const {
  const auto values = shard_->get_values().get_sibling_values({function_id_, backend_id});
  // Just after a bucket transfer, two shards may report check results.
  const auto checked =
      std::ranges::find_if(values, [](uint64_t flags) { return (flags & kCheckedFlag) != 0; });
  return (std::reduce(values.begin(), values.end(), uint64_t{0}, std::bit_or()) & kUsedFlag) |
         (checked != values.end() ? *checked : 0);
}

BackendRecord BackendPool::adopt_check_results(const Records::Entry& entry) const {
  BackendRecord value = entry.value;
  if (const uint64_t flags = get_sibling_flags(entry.key); (flags & kCheckedFlag) != 0) {
    value.health = static_cast<BackendHealth>(flags & kHealthMask);
    value.has_failed_last_check = (flags & kFailedLastCheckFlag) != 0 ? 1 : 0;
  }
  return value;
}

bool BackendPool::has_sibling_flows(const Records::Entry& entry) const {
  const ServiceSettings* service = find_settings(entry.value);
  // Any shard may become the sender of the checks. Two that have had flows must not keep each
  // other's record.
  return shard_ != nullptr && service != nullptr &&
         (sends_checks(*service) || !entry.value.has_had_flows()) &&
         (get_sibling_flags(entry.key) & kUsedFlag) != 0;
}

void BackendPool::share_backends(Time clock) {
  for (const uint64_t id : find_records([](const auto&) { return true; })) {
    const Records::Entry& entry = *records_.find_stored_entry(id).entry;
    const BackendRecord& value = entry.value;
    const ServiceSettings* service = find_settings(value);
    if (service == nullptr || !service->health_check) {
      continue;
    }
    uint64_t flags = value.has_had_flows() ? kUsedFlag : 0;
    if (sends_checks(*service)) {
      flags = kCheckedFlag | static_cast<uint64_t>(value.health) |
              (value.has_failed_last_check != 0 ? kFailedLastCheckFlag : 0);
    } else if (const BackendRecord adopted = adopt_check_results(entry);
               !std::ranges::equal(view_object(adopted), view_object(value))) {
      next_check_ = clock;
    }
    shard_->get_values().publish_value({function_id_, id}, flags);
  }
}

}  // namespace zinnia
