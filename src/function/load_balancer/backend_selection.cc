// The choice of a backend for a new flow.
#include "function/common/mix_hash.h"
#include "function/load_balancer/backend_pool.h"

namespace zinnia {
namespace {

// The Maglev slots that a new flow tries before it falls back to a scan of all backends.
constexpr int kMaglevAttemptCount = 8;

}  // namespace

const BackendSettings* BackendPool::select_backend(const Service& service, uint32_t flow_hash,
                                                   Tick now) {
  const BackendSettings* backend = nullptr;
  for (const BackendHealth health : {BackendHealth::kHealthy, BackendHealth::kUnknown}) {
    backend = backend != nullptr ? backend : select_by_health(service, flow_hash, health, now);
  }
  return backend != nullptr || service.settings.rejects_when_all_down
             ? backend
             : select_by_health(service, flow_hash, BackendHealth::kUnhealthy, now);
}

// The Maglev table ignores health, so that a change of health rebuilds nothing and moves only the
// share of the backend that changed.
const BackendSettings* BackendPool::select_by_health(const Service& service, uint32_t flow_hash,
                                                     BackendHealth health, Tick now) {
  const std::vector<BackendSettings>& backends = service.settings.backends;
  const auto is_eligible = [&](const BackendSettings& backend) {
    return !backend.is_draining && find_record(backend.id, now)->value.health == health;
  };
  for (int attempt = 0; attempt < kMaglevAttemptCount && !service.maglev.is_empty(); ++attempt) {
    const BackendSettings& backend =
        backends[service.maglev.get_backend(mix_hash(flow_hash, attempt))];
    if (is_eligible(backend)) {
      return &backend;
    }
  }
  // Weighted reservoir sampling.
  const BackendSettings* choice = nullptr;
  uint64_t total_weight = 0;
  for (const BackendSettings& backend : backends) {
    if (is_eligible(backend)) {
      total_weight += backend.weight;
      if ((mix_hash(flow_hash, backend.id) * total_weight) >> 32 < backend.weight) {
        choice = &backend;
      }
    }
  }
  return choice;
}

}  // namespace zinnia
