#include "store/member_context.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "store/blocking_calls.h"

namespace zinnia::kv {
namespace {

constexpr std::string_view kReportPath = "/v1/report";
constexpr std::string_view kMembershipPath = "/v1/membership";
constexpr Duration kMembershipTimeout = 2s;

}  // namespace

MemberContext::MemberContext(SupervisorOptions options, std::unique_ptr<MemberStorage> storage)
    : options_(std::move(options)),
      storage_(std::move(storage)),
      etcd_client_(io_context_, options_.client_listen, options_.tls),
      status_{.description = "starting"} {
  report_.name = options_.name;
  for (const ClusterMember& member : options_.cluster) {
    report_.member_names.push_back(member.name);
    if (member.name != options_.name) {
      peer_clients_.try_emplace(member.name, io_context_, member.supervisor_address, options_.tls);
    }
  }
  std::ranges::sort(report_.member_names);
}

absl::Status MemberContext::start_server() {
  auto acceptor = start_supervisor_server(loop_, *options_.supervisor_listen, options_.tls,
                                          std::bind_front(&MemberContext::handle_request, this));
  if (!acceptor.ok()) {
    return acceptor.status();
  }
  acceptor_ = *std::move(acceptor);
  return absl::OkStatus();
}

const ClusterMember& MemberContext::get_member(const std::string& name) const {
  return *std::ranges::find(options_.cluster, name, &ClusterMember::name);
}

SupervisorStatus MemberContext::get_status() const {
  const std::lock_guard lock(status_mutex_);
  return status_;
}

void MemberContext::set_status(SupervisorStatus status) {
  const std::lock_guard lock(status_mutex_);
  if (status.description != status_.description && !is_stopped()) {
    spdlog::info("store member {}: {}", options_.name, status.description);
  }
  status_ = std::move(status);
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
  return await_response(io_context_, etcd_client_, path, body, timeout);
}

absl::StatusOr<Json> MemberContext::call_membership(const std::string& peer_name,
                                                    std::string_view operation, const Json& body) {
  return await_response(
      io_context_, peer_clients_.at(peer_name), kMembershipPath,
      {{"cluster_id", report_.cluster.id}, {"operation", operation}, {"body", body}},
      kMembershipTimeout);
}

void MemberContext::handle_request(const std::string& path, const Json& body,
                                   JsonCallback callback) {
  const std::string operation = get_string(body, "operation");
  const bool is_membership_request =
      path == kMembershipPath && (operation == "list" || operation == "add" ||
                                  operation == "promote" || operation == "remove");
  if (path == kReportPath) {
    callback(encode_report(report_));
  } else if (!is_membership_request) {
    callback(absl::UnimplementedError("unknown path or operation"));
  } else if (report_.phase != MemberPhase::kVoting ||
             get_unsigned(body, "cluster_id") != report_.cluster.id) {
    callback(absl::FailedPreconditionError(options_.name + " is not a voter of that cluster"));
  } else {
    etcd_client_.post_request("/v3/cluster/member/" + operation, get_field(body, "body"),
                              kMembershipTimeout, std::move(callback));
  }
}

EtcdConfig MemberContext::create_etcd_config() {
  return {.name = options_.name,
          .data_directory = storage_->create_member_directory(),
          .log_file = storage_->get_log_file(),
          .client_listen = options_.client_listen,
          .peer_listen = *options_.peer_listen,
          .peer_address = get_member(options_.name).peer_address,
          .tls = options_.tls};
}

absl::Status MemberContext::get_exit_error() const {
  return absl::UnavailableError(
      fmt::format("etcd exited; its log is {}", storage_->get_log_file().string()));
}

}  // namespace zinnia::kv
