#pragma once

// Parsing of requests and construction of replies, shared by the API's handlers.

#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>
#include <fmt/format.h>

#include "base/time.h"
#include "config/json_message.h"
#include "controller/http_server.h"

namespace zinnia {

inline absl::StatusOr<HttpReply> create_reply(const google::protobuf::Message& message,
                                              int status = 200) {
  return HttpReply{.status = status, .body = format_json_message(message)};
}

template <typename Message>
absl::StatusOr<HttpReply> create_reply(const absl::StatusOr<Message>& message) {
  return message.ok() ? create_reply(*message) : message.status();
}

inline std::string get_parameter(const HttpRequest& request, const std::string& name) {
  const auto found = request.query_parameters.find(name);
  return found == request.query_parameters.end() ? "" : found->second;
}

// An empty `text` is zero.
inline absl::StatusOr<uint64_t> parse_integer(const std::string& name, const std::string& text,
                                              uint64_t maximum = UINT64_MAX) {
  uint64_t value = 0;
  if (!text.empty() && (!absl::SimpleAtoi(text, &value) || value > maximum)) {
    return absl::InvalidArgumentError(
        fmt::format("{} must be an integer from 0 to {}, not '{}'", name, maximum, text));
  }
  return value;
}

// Returns zero only if the query parameter `limit` is absent.
inline absl::StatusOr<uint64_t> parse_limit(const HttpRequest& request,
                                            uint64_t maximum = UINT64_MAX) {
  const std::string text = get_parameter(request, "limit");
  absl::StatusOr<uint64_t> limit = parse_integer("limit", text, maximum);
  if (!text.empty() && limit.value_or(0) == 0) {
    return absl::InvalidArgumentError(
        fmt::format("limit must be an integer from 1 to {}, not '{}'", maximum, text));
  }
  return limit;
}

inline absl::Status parse_body(const HttpRequest& request, google::protobuf::Message& message) {
  const absl::Status status = parse_json_message(request.body, message);
  return status.ok() ? status
                     : absl::InvalidArgumentError(absl::StrCat("request body: ", status.message()));
}

// Returns the query parameter `slice`, or a tenant's own slice. Empty selects every slice.
inline absl::StatusOr<std::string> parse_slice_filter(const HttpRequest& request) {
  const std::string slice = get_parameter(request, "slice");
  const auto& [role, name] = request.principal;
  if (role == Role::kTenant && !slice.empty() && slice != name) {
    return absl::PermissionDeniedError(fmt::format("tenant {0} may access only slice {0}", name));
  }
  return role == Role::kTenant ? name : slice;
}

// Parses the query parameter wait_s, which defaults to zero.
inline absl::StatusOr<Duration> parse_wait_timeout(const HttpRequest& request) {
  constexpr double kMaxWaitS = 60;
  double wait_s = 0;
  if (const std::string text = get_parameter(request, "wait_s");
      !text.empty() && !(absl::SimpleAtod(text, &wait_s) && wait_s >= 0 && wait_s <= kMaxWaitS)) {
    return absl::InvalidArgumentError(
        fmt::format("wait_s must be a number from 0 to {}, not '{}'", kMaxWaitS, text));
  }
  return std::chrono::duration_cast<Duration>(wait_s * 1.0s);
}

}  // namespace zinnia
