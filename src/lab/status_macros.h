#pragma once

#include <absl/status/status.h>

#include <utility>

#define ZINNIA_RETURN_IF_ERROR(expression)                                \
  do {                                                                    \
    if (absl::Status zinnia_status = (expression); !zinnia_status.ok()) { \
      return zinnia_status;                                               \
    }                                                                     \
  } while (false)

#define ZINNIA_CONCATENATE_TOKENS(left, right) left##right
#define ZINNIA_CONCATENATE(left, right) ZINNIA_CONCATENATE_TOKENS(left, right)

// NOLINTBEGIN(bugprone-macro-parentheses): `target` may be a declaration.
#define ZINNIA_ASSIGN_THROUGH(result, target, ...) \
  auto result = (__VA_ARGS__);                     \
  if (!result.ok()) {                              \
    return result.status();                        \
  }                                                \
  target = *std::move(result)
// NOLINTEND(bugprone-macro-parentheses)

// Assigns the value of an absl::StatusOr to `target`, or returns its error.
#define ZINNIA_ASSIGN_OR_RETURN(target, ...) \
  ZINNIA_ASSIGN_THROUGH(ZINNIA_CONCATENATE(zinnia_result_, __LINE__), target, __VA_ARGS__)
