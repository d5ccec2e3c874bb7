#pragma once

#include <map>
#include <mutex>

#include "base/token_bucket.h"
#include "controller/http_server.h"

namespace zinnia {

// Returns PERMISSION_DENIED unless request.principal may call `route`.
absl::Status check_access(const HttpRoute& route, const HttpRequest& request);

// Limits the request rate of each certificate subject, with a burst of 2 s. Thread-safe.
class RequestLimiter {
 public:
  // Returns RESOURCE_EXHAUSTED above the limit.
  absl::Status admit_request(const Principal& principal, Time now);

 private:
  std::mutex mutex_;
  std::map<Principal, TokenBucket> buckets_;
};

}  // namespace zinnia
