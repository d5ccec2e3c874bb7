#pragma once

#include <map>
#include <mutex>

#include "base/token_bucket.h"
#include "controller/http_server.h"

namespace zinnia {

// Returns PERMISSION_DENIED unless request.principal may call `route`.
absl::Status check_access(const HttpRoute& route, const HttpRequest& request);

// Limits the connections and the request rate of each certificate subject. Thread-safe.
class ClientLimiter {
 public:
  // Returns RESOURCE_EXHAUSTED above the limit. The connection counts until the result is
  // destroyed, which must precede the limiter's destruction.
  absl::StatusOr<std::shared_ptr<void>> admit_connection(const Principal& principal);
  // Returns RESOURCE_EXHAUSTED above the limit, which allows a burst of 2 s.
  absl::Status admit_request(const Principal& principal, Time now);

 private:
  std::mutex mutex_;
  std::map<Principal, size_t> connection_counts_;
  std::map<Principal, TokenBucket> buckets_;
};

}  // namespace zinnia
