#include "store/member_creation.h"

#include <absl/cleanup/cleanup.h>
#include <absl/random/random.h>
#include <fmt/format.h>

#include <sstream>

#include "base/clock.h"
#include "store/backup.h"
#include "store/blocking_calls.h"
#include "store/etcd_client.h"
#include "store/record_checksum.h"
#include "store/stall_detector.h"

namespace zinnia::kv {
namespace {

using boost::asio::ip::tcp;

// A corrupted database can keep etcd from either serving or exiting.
constexpr Duration kStartTimeout = 300s;

// Returns the response to a first linearizable read.
absl::StatusOr<Json> wait_until_serving(MemberContext& context, const EtcdConfig& config,
                                        EtcdProcess& process, Duration stall_timeout) {
  StallDetector stall_detector(config.data_directory);
  HttpClient client(context.get_io_context(), config.client_listen, config.tls);
  const auto deadline = read_clock() + kStartTimeout;
  while (!context.is_stopped() && process.is_running()) {
    if (read_clock() > deadline) {
      return absl::DeadlineExceededError(
          fmt::format("etcd did not serve within {} s", kStartTimeout / 1s));
    }
    if (stall_detector.measure_stall() > stall_timeout) {
      return absl::DeadlineExceededError(
          fmt::format("etcd neither served nor wrote for {} s", stall_timeout / 1s));
    }
    auto response = await_response(context.get_io_context(), client, kRangePath,
                                   {{"key", encode_bytes(kGenerationKey)}}, kRequestTimeout);
    if (response.ok()) {
      return response;
    }
    context.wait_for(kStartPollInterval);
  }
  return context.get_exit_error();
}

// Moves `address` to a free loopback port, where no client or peer expects a member. While the
// returned socket is open, the kernel assigns that port to no other, but etcd can listen on it.
tcp::socket reserve_private_address(MemberContext& context, HostPort& address) {
  tcp::socket socket(context.get_io_context(), {boost::asio::ip::address_v4::loopback(), 0});
  socket.set_option(tcp::socket::reuse_address(true));
  address = {"127.0.0.1", socket.local_endpoint().port()};
  return socket;
}

absl::Status write_entries(MemberContext& context, const std::vector<Entry>& entries) {
  for (auto entry = entries.begin(); entry != entries.end();) {
    Json writes = Json::array();
    size_t byte_count = 0;
    for (; entry != entries.end() && writes.size() < kMaxTransactionOperations; ++entry) {
      byte_count += entry->key.size() + entry->value.size();
      if (byte_count > kMaxTransactionBytes && !writes.empty()) {
        break;
      }
      writes.push_back(encode_write({entry->key, entry->value}));
    }
    const auto response =
        context.call_etcd(kTransactionPath, {{"success", std::move(writes)}}, kLoadTimeout);
    if (!response.ok()) {
      return response.status();
    }
  }
  return absl::OkStatus();
}

// Reads the keys of the only voter of a cluster, without the store's own.
absl::StatusOr<Snapshot> read_entries(MemberContext& context, const EtcdConfig& config,
                                      EtcdProcess& process, Duration stall_timeout) {
  const auto response = wait_until_serving(context, config, process, stall_timeout);
  if (!response.ok()) {
    return response.status();
  }
  EtcdClient client(context.get_io_context(),
                    {.endpoints = {config.client_listen}, .tls = config.tls});
  auto snapshot = await_result<Snapshot>(context.get_io_context(), [&](auto callback) {
    client.read_pages("", {get_cluster_id(*response), 0, get_header_revision(*response)}, callback);
  });
  if (!snapshot.ok()) {
    return snapshot.status();
  }
  if (absl::Status status = verify_checksums(snapshot->entries); !status.ok()) {
    return status;
  }
  remove_reserved_entries(snapshot->entries);
  return snapshot;
}

// Returns the major and minor version, or zeros if etcd does not answer.
std::array<int, 2> read_etcd_version(MemberContext& context, const EtcdConfig& config) {
  HttpClient client(context.get_io_context(), config.client_listen, config.tls);
  const auto status =
      await_response(context.get_io_context(), client, kStatusPath, Json::object(), kLoadTimeout);
  std::array<int, 2> version{};
  char separator = 0;
  std::istringstream(status.ok() ? get_string(*status, "version") : "") >> version[0] >>
      separator >> version[1];
  return version;
}

// A null `tail` selects an empty directory instead of a copy of the best log.
absl::StatusOr<ExportResult> run_private_etcd(MemberContext& context, const LogTail* tail,
                                              Duration stall_timeout) {
  EtcdConfig config;
  try {
    config = context.create_etcd_config();
  } catch (const std::runtime_error& error) {
    return absl::UnavailableError(error.what());
  }
  const absl::Cleanup delete_copy = [&] {
    std::error_code ignored;
    std::filesystem::remove_all(config.data_directory, ignored);
  };
  // The only voter cannot lose an election, so short timers just end its first one sooner.
  config.extra_arguments = {"--force-new-cluster", "--heartbeat-interval=5",
                            "--election-timeout=50"};
  try {
    if (tail != nullptr) {
      copy_for_export(context.get_best_log().directory, *tail, config.data_directory,
                      absl::Uniform<uint64_t>(absl::BitGen()));
    }
  } catch (const std::runtime_error& error) {
    return absl::DataLossError(error.what());
  }
  const tcp::socket client_reservation = reserve_private_address(context, config.client_listen);
  const tcp::socket peer_reservation = reserve_private_address(context, config.peer_listen);
  const auto process = EtcdProcess::start_process(config);
  if (!process.ok()) {
    return process.status();
  }
  auto entries = read_entries(context, config, **process, stall_timeout);
  if (!entries.ok()) {
    return entries.status();
  }
  return ExportResult{*std::move(entries), read_etcd_version(context, config)};
}

}  // namespace

absl::StatusOr<ExportResult> export_entries(MemberContext& context, const LogTail& tail,
                                            Duration stall_timeout) {
  return run_private_etcd(context, &tail, stall_timeout);
}

std::array<int, 2> probe_etcd_version(MemberContext& context, Duration stall_timeout) {
  return run_private_etcd(context, nullptr, stall_timeout).value_or(ExportResult()).etcd_version;
}

absl::StatusOr<RunningMember> create_cluster(MemberContext& context, std::vector<Entry> entries,
                                             Duration stall_timeout) {
  for (Entry& entry : entries) {
    add_checksum(entry.key, entry.value);
  }
  MemberReport& report = context.get_report();
  EtcdConfig config = context.create_etcd_config();
  // The token makes the cluster ID unique, so members of earlier clusters are refused.
  config.extra_arguments = {fmt::format("--initial-cluster-token={}", report.cluster.id)};
  auto process = EtcdProcess::start_process(config);
  if (!process.ok()) {
    return process.status();
  }
  const auto response = wait_until_serving(context, config, **process, stall_timeout);
  if (!response.ok()) {
    return response.status();
  }
  if (get_header_revision(*response) != 1 || !(*process)->is_running()) {
    return absl::FailedPreconditionError(
        fmt::format("another etcd answers on {}", format_host_port(config.client_listen)));
  }
  if (absl::Status status = write_entries(context, entries); !status.ok()) {
    return status;
  }
  const auto stored_entries = read_entries(context, config, **process, stall_timeout);
  if (!stored_entries.ok()) {
    return stored_entries.status();
  }
  if (compute_digest(stored_entries->entries) != compute_digest(entries)) {
    return absl::DataLossError("the new store returns other keys than were written to it");
  }
  // A restore has no former directory to fall back on.
  if (report.cluster.required_voter_count > 1 && !report.export_summary.source.is_empty()) {
    context.set_incomplete_directory(config.data_directory);
  } else {
    context.get_storage().mark_complete(config.data_directory, report.cluster);
  }
  report.member_id = get_member_id(*response);
  return RunningMember{config.data_directory, *std::move(process)};
}

}  // namespace zinnia::kv
