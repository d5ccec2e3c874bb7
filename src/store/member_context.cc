#include "store/member_context.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <fstream>

#include "store/backup.h"
#include "store/blocking_calls.h"
#include "store/record_checksum.h"

namespace zinnia::kv {
namespace {

constexpr std::string_view kReportPath = "/v1/report";
constexpr std::string_view kMembershipPath = "/v1/membership";
constexpr std::string_view kTailPath = "/v1/log-tail";
constexpr std::string_view kExportPath = "/v1/export";
constexpr std::string_view kDigestPath = "/v1/digest";
constexpr std::string_view kVerificationPath = "/v1/verification";
constexpr Duration kMembershipTimeout = 2s;
constexpr Duration kDigestTimeout = 10s;
constexpr Duration kTlsUpdateInterval = 500ms;
constexpr size_t kMaxExitCauseLength = 300;
constexpr size_t kMaxTailBytes = 64 << 20;
constexpr size_t kExportPageBytes = 1 << 20;

bool is_same_trust(const Trust& first, const Trust& second) {
  return first.includes_trust(second) && second.includes_trust(first);
}

Json encode_export_page(const Snapshot& snapshot, size_t index) {
  Json entries = Json::array();
  for (size_t byte_count = 0; index < snapshot.entries.size() && byte_count < kExportPageBytes;
       ++index) {
    const Entry& entry = snapshot.entries[index];
    byte_count += entry.key.size() + entry.value.size();
    entries.push_back({{"key", encode_bytes(entry.key)}, {"value", encode_bytes(entry.value)}});
  }
  return {{"revision", snapshot.revision}, {"kvs", std::move(entries)}};
}

}  // namespace

MemberContext::MemberContext(SupervisorOptions options, std::unique_ptr<MemberStorage> storage)
    : options_(std::move(options)),
      storage_(std::move(storage)),
      etcd_client_(io_context_, {.endpoints = {options_.client_listen}, .tls = options_.tls}),
      status_{.description = "starting"} {
  report_.name = options_.name;
  for (const ClusterMember& member : options_.cluster) {
    report_.member_names.push_back(member.name);
    if (member.name != options_.name) {
      peer_clients_.try_emplace(member.name, io_context_, member.supervisor_address, options_.tls);
    }
  }
  std::ranges::sort(report_.member_names);
  if (options_.tls) {
    options_.tls->set_copy_paths(storage_->get_key_pair_file(), storage_->get_crl_file());
    update_tls_files();
  }
}

absl::Status MemberContext::start_server() {
  auto acceptor = start_supervisor_server(loop_, *options_.supervisor_listen, options_.tls,
                                          std::bind_front(&MemberContext::handle_request, this));
  if (!acceptor.ok()) {
    return acceptor.status();
  }
  acceptor_ = *std::move(acceptor);
  std::vector<HostPort> peers;
  std::ranges::transform(options_.cluster, std::back_inserter(peers), &ClusterMember::peer_address);
  return peer_proxy_.start_proxy(peers);
}

const ClusterMember& MemberContext::get_member(const std::string& name) const {
  return *std::ranges::find(options_.cluster, name, &ClusterMember::name);
}

SupervisorStatus MemberContext::get_status() const {
  const std::lock_guard lock(status_mutex_);
  SupervisorStatus status = status_;
  if (status.problems.empty() && reported_trust_ &&
      !is_same_trust(*options_.tls->get_controller_trust(), *reported_trust_)) {
    status.problems.push_back(
        fmt::format("store member {} is loading the changed ca.crt or ca.crl", options_.name));
  }
  return status;
}

void MemberContext::set_status(SupervisorStatus status, bool is_complete) {
  const std::lock_guard lock(status_mutex_);
  if (status.description != status_.description && !is_stopped()) {
    spdlog::info("store member {}: {}", options_.name, status.description);
  }
  // Only a complete report shows that a problem has ended.
  if (!is_complete && status.problems.empty()) {
    status.problems = status_.problems;
  }
  status_ = std::move(status);
  if (is_complete) {
    reported_trust_ = loaded_trust_;
  }
}

ClusterView MemberContext::poll_peers() {
  ClusterView view{report_, {}};
  size_t pending_count = peer_clients_.size();
  for (auto& [name, client] : peer_clients_) {
    client.post_request(kReportPath, Json::object(), kRequestTimeout,
                        [&, expected_name = name](const absl::StatusOr<Json>& response) {
                          --pending_count;
                          auto report = response.ok() ? decode_report(*response) : std::nullopt;
                          if (report && report->name == expected_name) {
                            view.peers.push_back(*std::move(report));
                          }
                        });
  }
  while (pending_count > 0 && io_context_.run_one() > 0) {
  }
  std::ranges::sort(view.peers, {}, &MemberReport::name);
  return view;
}

absl::StatusOr<Json> MemberContext::call_etcd(std::string_view path, const Json& body,
                                              Duration timeout) {
  return await_result<Json>(io_context_, [&](JsonCallback callback) {
    etcd_client_.post_request(path, body, timeout, std::move(callback));
  });
}

void MemberContext::call_etcd_concurrently(std::string_view path, const Json& body, size_t count) {
  size_t pending_count = count;
  for (size_t index = 0; index < count; ++index) {
    etcd_client_.post_request(path, body, kRequestTimeout, [&](const auto&) { --pending_count; });
  }
  while (pending_count > 0 && io_context_.run_one() > 0) {
  }
}

std::vector<EtcdMember> MemberContext::list_members() {
  const auto response = call_etcd(kMemberListPath, Json::object());
  return response.ok() ? decode_members(*response) : std::vector<EtcdMember>();
}

absl::StatusOr<Json> MemberContext::call_membership(const std::string& peer_name,
                                                    std::string_view operation, const Json& body) {
  return await_response(
      io_context_, peer_clients_.at(peer_name), kMembershipPath,
      {{"cluster_id", report_.cluster.id}, {"operation", operation}, {"body", body}},
      kMembershipTimeout);
}

absl::StatusOr<LogTail> MemberContext::fetch_log_tail(const std::string& peer_name,
                                                      const StoredLog& source, uint64_t index) {
  const auto response = await_response(io_context_, peer_clients_.at(peer_name), kTailPath,
                                       {{"cluster_id", source.cluster.id},
                                        {"last_term", source.position.term},
                                        {"last_index", source.position.index},
                                        {"index", index}},
                                       kLoadTimeout);
  if (!response.ok()) {
    return response.status();
  }
  LogTail tail;
  for (const Json& entry : get_field(*response, "entries")) {
    tail.push_back(get_bytes(entry, "data"));
  }
  return tail;
}

absl::StatusOr<Json> MemberContext::handle_tail_request(const Json& body) const try {
  const LogPosition position{get_unsigned(body, "last_term"), get_unsigned(body, "last_index")};
  if (report_.phase != MemberPhase::kWaiting || position != best_log_.log.position ||
      get_unsigned(body, "cluster_id") != best_log_.log.cluster.id) {
    return absl::FailedPreconditionError(options_.name + " no longer offers that log");
  }
  const auto tail = read_log_tail(best_log_.directory, get_unsigned(body, "index"), kMaxTailBytes);
  if (!tail) {
    return absl::OutOfRangeError("the data is too far behind the log of " + options_.name);
  }
  Json entries = Json::array();
  for (const std::string& data : *tail) {
    entries.push_back({{"data", encode_bytes(data)}});
  }
  return Json{{"entries", std::move(entries)}};
} catch (const std::runtime_error& error) {
  return absl::DataLossError(error.what());
}

absl::StatusOr<Snapshot> MemberContext::fetch_export(const MemberReport& peer) {
  Snapshot snapshot;
  for (bool is_complete = false; !is_complete;) {
    const auto page = await_response(io_context_, peer_clients_.at(peer.name), kExportPath,
                                     {{"index", snapshot.entries.size()}}, kLoadTimeout);
    if (!page.ok()) {
      return page.status();
    }
    std::vector<Entry> entries = decode_entries(*page);
    is_complete = entries.empty();
    std::ranges::move(entries, std::back_inserter(snapshot.entries));
    snapshot.revision = get_integer(*page, "revision");
  }
  if (snapshot.revision == 0 || compute_digest(snapshot.entries) != peer.export_summary.digest) {
    return absl::AbortedError(peer.name + " no longer offers its exported keys");
  }
  return snapshot;
}

absl::StatusOr<Snapshot> MemberContext::read_snapshot(const StoreVersion& version) {
  return await_result<Snapshot>(
      io_context_, [&](auto callback) { etcd_client_.read_pages("", version, callback); });
}

absl::StatusOr<std::string> MemberContext::read_digest(const std::string& peer_name,
                                                       const StoreVersion& version,
                                                       Duration expected_duration) {
  const auto response =
      await_response(io_context_, peer_clients_.at(peer_name), kDigestPath,
                     {{"cluster_id", version.cluster_id}, {"revision", version.revision}},
                     kDigestTimeout + 4 * expected_duration);
  if (!response.ok()) {
    return response.status();
  }
  return get_string(*response, "digest");
}

void MemberContext::handle_digest_request(const Json& body, JsonCallback callback) {
  etcd_client_.read_pages(
      "", {get_unsigned(body, "cluster_id"), 0, get_integer(body, "revision")},
      [callback = std::move(callback)](const absl::StatusOr<Snapshot>& snapshot) {
        if (snapshot.ok()) {
          callback(Json{{"digest", compute_digest(snapshot->entries)}});
        } else {
          callback(snapshot.status());
        }
      });
}

absl::Status MemberContext::verify_leader(const std::string& peer_name) {
  return await_response(io_context_, peer_clients_.at(peer_name), kVerificationPath, Json::object(),
                        kDigestTimeout)
      .status();
}

void MemberContext::handle_verification_request(JsonCallback callback) {
  auto handle_snapshot = [this, callback](const absl::StatusOr<Snapshot>& snapshot) {
    const absl::Status status =
        snapshot.ok() ? verify_checksums(snapshot->entries) : snapshot.status();
    if (status.ok()) {
      callback(Json::object());
    } else {
      request_comparison();
      callback(status);
    }
  };
  auto handle_status = [this, handle_snapshot,
                        callback = std::move(callback)](const absl::StatusOr<Json>& status) {
    if (status.ok() && get_unsigned(*status, "leader") == get_member_id(*status)) {
      etcd_client_.read_pages("", {get_cluster_id(*status), 0, get_header_revision(*status)},
                              handle_snapshot);
    } else {
      callback(Json::object());
    }
  };
  etcd_client_.post_request(kStatusPath, Json::object(), kRequestTimeout, std::move(handle_status));
}

bool MemberContext::complete_directory() try {
  if (!incomplete_directory_.empty()) {
    storage_->mark_complete(incomplete_directory_, report_.cluster);
    incomplete_directory_.clear();
  }
  completion_status_ = absl::OkStatus();
  return true;
} catch (const std::runtime_error& error) {
  completion_status_ = absl::UnavailableError(error.what());
  return false;
}

void MemberContext::handle_request(const std::string& path, const Json& body,
                                   JsonCallback callback) {
  const std::string operation = get_string(body, "operation");
  const bool is_membership_request =
      path == kMembershipPath && (operation == "list" || operation == "add" ||
                                  operation == "promote" || operation == "remove");
  if (path == kReportPath) {
    callback(encode_report(report_));
  } else if (path == kTailPath) {
    callback(handle_tail_request(body));
  } else if (path == kExportPath) {
    callback(encode_export_page(export_, get_unsigned(body, "index")));
  } else if (path == kDigestPath) {
    handle_digest_request(body, std::move(callback));
  } else if (path == kVerificationPath) {
    handle_verification_request(std::move(callback));
  } else if (!is_membership_request) {
    callback(absl::UnimplementedError("unknown path or operation"));
  } else if (report_.phase != MemberPhase::kVoting ||
             get_unsigned(body, "cluster_id") != report_.cluster.id) {
    callback(absl::FailedPreconditionError(options_.name + " is not a voter of that cluster"));
  } else if (operation == "promote" && !complete_directory()) {
    callback(completion_status_);
  } else {
    etcd_client_.post_request("/v3/cluster/member/" + operation, get_field(body, "body"),
                              kMembershipTimeout, std::move(callback));
  }
}

void MemberContext::load_best_log() {
  incomplete_directory_.clear();
  completion_status_ = absl::OkStatus();
  best_log_ = storage_->find_best_log();
  report_.stored_log = best_log_.log;
  report_.was_opened = best_log_.was_opened;
  report_.corruption = best_log_.summary.corruption;
  if (!report_.corruption.empty()) {
    spdlog::warn("store member {}: {}", options_.name, report_.corruption);
  }
}

bool MemberContext::has_trust_changed() const {
  return options_.tls && !is_same_trust(*options_.tls->get_controller_trust(), *loaded_trust_);
}

bool MemberContext::has_untrusted_certificate() const {
  return options_.tls && !options_.tls->is_trusted_by(*loaded_trust_) &&
         options_.tls->is_trusted_by(*options_.tls->get_controller_trust());
}

bool MemberContext::has_trust_narrowed() const {
  return options_.tls && !options_.tls->get_controller_trust()->includes_trust(*loaded_trust_);
}

void MemberContext::update_tls_files() {
  std::ignore = options_.tls->get_reload_status();
  tls_timer_.start(kTlsUpdateInterval, [this] { update_tls_files(); });
}

EtcdConfig MemberContext::create_etcd_config() {
  if (options_.tls) {
    loaded_trust_ = options_.tls->get_controller_trust();
  }
  initial_log_size_ =
      std::max<std::streamoff>(std::ifstream(storage_->get_log_file(), std::ios::ate).tellg(), 0);
  return {.name = options_.name,
          .data_directory = storage_->create_member_directory(),
          .log_file = storage_->get_log_file(),
          .client_listen = options_.client_listen,
          .peer_listen = *options_.peer_listen,
          .peer_address = get_member(options_.name).peer_address,
          .tls = options_.tls,
          .key_pair_file = storage_->get_key_pair_file(),
          .crl_file = storage_->get_crl_file(),
          .quota_bytes = options_.quota_bytes,
          .environment = peer_proxy_.get_environment()};
}

absl::Status MemberContext::get_exit_error() const {
  std::string cause;
  std::ifstream log(storage_->get_log_file());
  log.seekg(initial_log_size_);
  for (std::string line; std::getline(log, line);) {
    const Json entry = Json::parse(line, nullptr, /*allow_exceptions=*/false);
    if (const std::string level = get_string(entry, "level");
        level == "fatal" || level == "panic") {
      const std::string error = get_string(entry, "error");
      cause = fmt::format(
          " with {:?}",
          (error.empty() ? get_string(entry, "msg") : error).substr(0, kMaxExitCauseLength));
    }
  }
  return absl::UnavailableError(
      fmt::format("etcd exited{}; its log is {}", cause, storage_->get_log_file().string()));
}

}  // namespace zinnia::kv
