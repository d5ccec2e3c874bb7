#include "cli/polling.h"

#include <absl/time/time.h>

#include <thread>

#include "base/clock.h"

namespace zinnia::cli {
namespace {

constexpr Duration kFirstPollInterval = 10ms;
constexpr Duration kMaxPollInterval = 100ms;

}  // namespace

absl::Status poll_until(const std::function<absl::StatusOr<bool>()>& check_done, Duration timeout,
                        Console& console) {
  const auto deadline = read_clock() + timeout;
  for (Duration interval = kFirstPollInterval;;
       interval = std::min(interval * 2, kMaxPollInterval)) {
    const absl::StatusOr<bool> is_done = check_done();
    if (absl::IsUnavailable(is_done.status())) {
      console.show_progress("unavailable", "retrying: " + std::string(is_done.status().message()));
    } else if (!is_done.ok() || *is_done) {
      return is_done.status();
    }
    if (timeout != Duration::zero() && read_clock() >= deadline) {
      return absl::DeadlineExceededError("timed out after " +
                                         absl::FormatDuration(absl::FromChrono(timeout)));
    }
    std::this_thread::sleep_for(interval);
  }
}

absl::Status poll_controllers_until(const std::function<absl::StatusOr<bool>()>& check_done,
                                    Duration timeout, ApiClient& client, Console& console) {
  Time rotation_time = kNever;
  const auto check_and_rotate = [&] {
    absl::StatusOr<bool> is_done = check_done();
    // The interval starts at an endpoint's first reply, which may follow another's timeout.
    rotation_time = std::min(rotation_time, read_clock() + kEndpointRotationInterval);
    if (read_clock() >= rotation_time) {
      client.select_next_endpoint();
      rotation_time = kNever;
    }
    return is_done;
  };
  return poll_until(check_and_rotate, timeout, console);
}

}  // namespace zinnia::cli
