// Measures the generator and the checker alone, through a relay that only copies bytes.
//
// Usage: traffic_benchmark unix|tcp TENANTS PATHS SECONDS 'PROFILE in protobuf text format'

#include <absl/strings/numbers.h>
#include <fmt/format.h>
#include <google/protobuf/text_format.h>
#include <sys/resource.h>

#include <cstdio>
#include <filesystem>
#include <fstream>
#include <thread>

#include "traffic/delay_analysis.h"
#include "traffic/engine.h"
#include "traffic/profile.h"
#include "traffic/relay.h"
#include "traffic/verdict.h"

namespace zinnia::traffic {
namespace {

double convert_to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

// The CPU time of the engine's threads, without the relay's.
Duration read_engine_cpu_time() {
  Duration total{};
  for (const auto& task : std::filesystem::directory_iterator("/proc/self/task")) {
    std::string name;
    int64_t nanoseconds = 0;
    std::ifstream(task.path() / "comm") >> name;
    std::ifstream(task.path() / "schedstat") >> nanoseconds;
    total += Duration(name == "traffic" ? nanoseconds : 0);
  }
  return total;
}

absl::Status measure_engine(Engine& engine, Duration duration) {
  absl::Status status = engine.wait_until_connected(10s);
  const Time warm_up_start = engine.get_time();
  status.Update(engine.warm_up(10s));
  if (!status.ok()) {
    return status;
  }
  const Duration cpu_start = read_engine_cpu_time();
  Window window = {engine.get_time()};
  engine.start_traffic();
  std::this_thread::sleep_for(duration);
  engine.stop_traffic();
  window.end = engine.get_time();
  const Duration cpu_time = read_engine_cpu_time() - cpu_start;
  engine.wait_until_drained(2s);
  engine.probe_flows(2s);
  const Time probe_end = engine.get_time();

  const proto::TrafficResults results = engine.collect_results();
  const Verdict verdict = compute_verdict(results);
  const DelaySummary delay = summarize_delay(results, {window});
  const double seconds = convert_to_seconds(window.end - window.begin);
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  fmt::print("{:.0f} packets/s on {:.2f} cores; delay p50 {:.0f} p99 {:.0f} max {:.0f} us\n",
             static_cast<double>(count_sent_packets(results, window)) / seconds,
             convert_to_seconds(cpu_time) / seconds, delay.p50_us, delay.p99_us, delay.max_us);
  fmt::print(
      "{} flows; warm-up {:.1f} s, probe {:.1f} s; {} MiB; lost {}, other violations {}; {}\n",
      verdict.probed, convert_to_seconds(window.begin - warm_up_start),
      convert_to_seconds(probe_end - window.end), usage.ru_maxrss / 1024, verdict.lost,
      verdict.count_violations_except_loss(),
      verdict.is_valid() ? "valid" : verdict.invalid_reason);
  return absl::OkStatus();
}

absl::Status run_benchmark(std::span<char*> arguments) {
  size_t tenant_count = 0;
  size_t path_count = 0;
  uint32_t seconds = 0;
  proto::TrafficProfile profile;
  if (arguments.size() != 6 || !absl::SimpleAtoi(arguments[2], &tenant_count) ||
      !absl::SimpleAtoi(arguments[3], &path_count) || !absl::SimpleAtoi(arguments[4], &seconds) ||
      !google::protobuf::TextFormat::ParseFromString(arguments[5], &profile)) {
    return absl::InvalidArgumentError(
        "usage: traffic_benchmark unix|tcp TENANTS PATHS SECONDS PROFILE");
  }
  const Relay relay(2 * tenant_count * path_count, std::string_view(arguments[1]) == "tcp");
  std::vector<proto::TenantTraffic> tenants(tenant_count);
  size_t attachment = 0;
  for (size_t index = 0; index < tenant_count; ++index) {
    tenants[index].set_id(index);
    *tenants[index].mutable_profile() =
        scale_profile(profile, compute_zipf_share(index, tenant_count, 1));
    for (size_t count = 0; count < path_count; ++count) {
      proto::TrafficPath& path = *tenants[index].add_paths();
      path.set_client(relay.get_address(attachment++));
      path.set_server(relay.get_address(attachment++));
    }
  }
  const auto engine = Engine::create(tenants, {});
  return engine.ok() ? measure_engine(**engine, seconds * 1s) : engine.status();
}

}  // namespace
}  // namespace zinnia::traffic

int main(int argc, char** argv) {
  const absl::Status status = zinnia::traffic::run_benchmark({argv, static_cast<size_t>(argc)});
  if (!status.ok()) {
    std::fprintf(stderr, "%s\n", status.ToString().c_str());
  }
  return status.ok() ? 0 : 1;
}
