#include "controller/access_policy.h"

#include <fmt/format.h>

#include <algorithm>

namespace zinnia {
namespace {

enum Grant : uint8_t {
  kToReadOnly = 1,
  // If the path names the tenant's slice, or names no slice; the handler then filters its reply.
  kToTenant = 2,
  kToMetrics = 4,
};

struct Rule {
  std::string_view method;
  std::string_view path;
  int grants;
};

// A route that is not listed is for operators only.
constexpr Rule kRules[] = {
    {"GET", "/metrics", kToReadOnly | kToMetrics},
    {"GET", "/v1/events", kToReadOnly | kToTenant},
    {"GET", "/v1/moves", kToReadOnly | kToTenant},
    {"GET", "/v1/moves/*", kToReadOnly | kToTenant},
    {"GET", "/v1/openapi.json", kToReadOnly | kToTenant},
    {"GET", "/v1/operations", kToReadOnly},
    {"GET", "/v1/operations/*", kToReadOnly},
    {"GET", "/v1/reservations", kToReadOnly},
    {"GET", "/v1/settings", kToReadOnly},
    {"GET", "/v1/gateway-groups", kToReadOnly},
    {"GET", "/v1/sites", kToReadOnly},
    {"GET", "/v1/capacity", kToReadOnly},
    {"GET", "/v1/slices", kToReadOnly | kToTenant},
    {"GET", "/v1/slices/*", kToReadOnly | kToTenant},
    {"PUT", "/v1/slices/*", kToTenant},
    {"POST", "/v1/slices/*/check", kToTenant},
    {"GET", "/v1/slices/*/flows", kToReadOnly | kToTenant},
    {"GET", "/v1/slices/*/keys", kToReadOnly | kToTenant},
    {"GET", "/v1/slices/*/mappings", kToTenant},
    {"GET", "/v1/slices/*/statistics", kToReadOnly | kToTenant},
    {"POST", "/v1/slices/*/trace", kToReadOnly | kToTenant},
    {"GET", "/v1/status", kToReadOnly},
    {"GET", "/v1/switches", kToReadOnly},
    {"GET", "/v1/switches/*", kToReadOnly},
    {"GET", "/v1/upgrade", kToReadOnly},
};

int get_grants(const HttpRoute& route) {
  if (route.is_static_asset) {
    return kToReadOnly;
  }
  const Rule* rule = std::ranges::find_if(kRules, [&](const Rule& candidate) {
    return candidate.method == route.method && candidate.path == route.path;
  });
  return rule == std::end(kRules) ? 0 : rule->grants;
}

struct ClientLimits {
  double requests_per_s;
  size_t connection_count;
};

ClientLimits get_client_limits(Role role) {
  if (role == Role::kOperator) {
    return {5000, 4096};
  }
  return role == Role::kReadOnly || role == Role::kMetrics ? ClientLimits{200, 128}
                                                           : ClientLimits{20, 16};
}

}  // namespace

absl::Status check_access(const HttpRoute& route, const HttpRequest& request) {
  const auto& [role, name] = request.principal;
  const int grants = get_grants(route);
  if (role == Role::kOperator || (role == Role::kReadOnly && (grants & kToReadOnly) != 0) ||
      (role == Role::kMetrics && (grants & kToMetrics) != 0)) {
    return absl::OkStatus();
  }
  if (role != Role::kTenant || (grants & kToTenant) == 0) {
    return absl::PermissionDeniedError(fmt::format("the role {} may not call {} {}",
                                                   get_role_name(role), route.method, route.path));
  }
  if (route.path.starts_with("/v1/slices/*") && request.path_parameter != name) {
    return absl::PermissionDeniedError(fmt::format("tenant {0} may access only slice {0}", name));
  }
  return absl::OkStatus();
}

absl::StatusOr<std::shared_ptr<void>> ClientLimiter::admit_connection(const Principal& principal) {
  const size_t limit = get_client_limits(principal.role).connection_count;
  const std::scoped_lock lock(mutex_);
  size_t& count = connection_counts_[principal];
  if (count == limit) {
    return absl::ResourceExhaustedError(fmt::format("{} {} exceeds the limit of {} connections",
                                                    get_role_name(principal.role), principal.name,
                                                    limit));
  }
  ++count;
  return std::shared_ptr<void>(&count, [this](size_t* shared_count) {
    const std::scoped_lock release_lock(mutex_);
    --*shared_count;
  });
}

absl::Status ClientLimiter::admit_request(const Principal& principal, Time now) {
  const double rate = get_client_limits(principal.role).requests_per_s;
  const std::scoped_lock lock(mutex_);
  TokenBucket& bucket = buckets_.try_emplace(principal, rate, 2 * rate).first->second;
  bucket.refill_tokens(now);
  if (!bucket.has_tokens()) {
    return absl::ResourceExhaustedError(
        fmt::format("{} {} exceeds the limit of {} requests per second",
                    get_role_name(principal.role), principal.name, rate));
  }
  bucket.consume_tokens(1);
  return absl::OkStatus();
}

}  // namespace zinnia
