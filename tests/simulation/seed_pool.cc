#include "simulation/seed_pool.h"

#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <iomanip>
#include <sstream>
#include <system_error>

namespace zinnia::simulation {
namespace {

constexpr rlimit kCpuSecondsLimit{300, 301};
// The capacity of a pipe, so that a child never waits for its parent.
constexpr size_t kMaxResultSize = 65536;

template <typename Result>
Result check_system_call(Result result, const char* name) {
  if (result < 0) {
    throw std::system_error(errno, std::generic_category(), name);
  }
  return result;
}

std::string serialize_result(const RunResult& result) {
  std::ostringstream stream;
  stream << result.digest << ' ' << result.violations.size() << ' ';
  for (const auto& [kind, description] : result.violations) {
    stream << kind << ' ' << std::quoted(description);
  }
  for (const auto& [name, count] : result.counters) {
    stream << ' ' << name << ' ' << count;
  }
  return stream.str();
}

RunResult parse_result(const std::string& text) {
  RunResult result;
  std::istringstream stream(text);
  size_t violation_count = 0;
  stream >> result.digest >> violation_count;
  for (std::string name; stream >> name;) {
    if (result.violations.size() < violation_count) {
      stream >> std::quoted(result.violations[name]);
    } else {
      stream >> result.counters[name];
    }
  }
  return result;
}

}  // namespace

void SeedPool::start_seed(uint64_t seed, const std::function<RunResult()>& run_seed) {
  std::array<int, 2> descriptors{};
  check_system_call(pipe(descriptors.data()), "pipe");
  const pid_t process_id = check_system_call(fork(), "fork");
  if (process_id == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    setrlimit(RLIMIT_CPU, &kCpuSecondsLimit);
    const std::string text = serialize_result(run_seed());
    check_system_call(write(descriptors[1], text.data(), std::min(text.size(), kMaxResultSize)),
                      "write");
    std::exit(0);
  }
  close(descriptors[1]);
  children_[process_id] = {seed, descriptors[0]};
}

std::pair<uint64_t, RunResult> SeedPool::wait_for_result() {
  int status = 0;
  const Child child = children_.extract(check_system_call(wait(&status), "wait")).mapped();
  std::string text(kMaxResultSize, 0);
  text.resize(check_system_call(read(child.result_descriptor, text.data(), text.size()), "read"));
  close(child.result_descriptor);
  RunResult result = parse_result(text);
  if (status != 0) {
    result.violations["crash"] = WIFSIGNALED(status)
                                     ? strsignal(WTERMSIG(status))
                                     : fmt::format("exit status {}", WEXITSTATUS(status));
  }
  return {child.seed, std::move(result)};
}

}  // namespace zinnia::simulation
