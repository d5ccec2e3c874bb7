#include "lab/lab.h"

#include <absl/strings/str_cat.h>

#include <algorithm>
#include <csignal>
#include <set>

#include "config/scalar_text.h"
#include "lab/concurrency.h"
#include "lab/status_macros.h"
#include "lab/wait.h"
#include "spec/attachment_spec.h"

namespace zinnia::lab {
namespace {

constexpr Duration kMonitorInterval = 50ms;
// Concurrent creations do not count each other's replicas. This ratio bounds the resulting
// imbalance, and keeps the placements of smaller scenarios reproducible.
constexpr size_t kSlicesPerNodeAndRequest = 16;

bool is_controller(const NodeSpec& node) { return node.kind == NodeSpec::Kind::kController; }

std::string describe_health(const proto::SliceView& slice) {
  std::string text = absl::StrCat("slice ", slice.name(), " is ", format_enum(slice.health()));
  for (const proto::VSwitchView& vswitch : slice.vswitches()) {
    if (!vswitch.detail().empty()) {
      absl::StrAppend(&text, "; ", vswitch.name(), ": ", vswitch.detail());
    }
  }
  for (const proto::AttachmentView& attachment : slice.attachments()) {
    if (!attachment.ready()) {
      absl::StrAppend(&text, "; ", attachment.name(), " is not ready: ", attachment.detail());
    }
  }
  return text;
}

void add_filler_rules(uint32_t rule_count, proto::SliceSpec& slice) {
  proto::FirewallSpec filler;
  for (uint32_t index = 0; index < rule_count; ++index) {
    proto::FirewallRule& rule = *filler.add_rules();
    rule.set_action(proto::FirewallRule::ACTION_DROP);
    rule.add_source(absl::StrCat("240.", index / 128, ".", index % 128 * 2, ".0/24"));
    rule.add_destination_ports(absl::StrCat(1 + index % 443, "-", 1024 + index));
  }
  for (proto::VSwitchSpec& vswitch : *slice.mutable_vswitches()) {
    for (proto::FunctionSpec& function : *vswitch.mutable_functions()) {
      if (function.has_firewall()) {
        auto& rules = *function.mutable_firewall()->mutable_rules();
        rules.MergeFrom(std::exchange(rules, filler.rules()));
      }
    }
  }
}

}  // namespace

absl::StatusOr<std::unique_ptr<Lab>> Lab::start_lab(Scenario scenario, ClusterOptions options) {
  // The API client may write to a controller that a fault has just killed.
  std::signal(SIGPIPE, SIG_IGN);
  std::unique_ptr<Lab> lab(new Lab(std::move(scenario)));
  const std::vector<NodeSpec>& nodes = lab->scenario_.nodes;
  options.network = lab->scenario_.network;
  ZINNIA_ASSIGN_OR_RETURN(lab->cluster_, Cluster::start_cluster(nodes, std::move(options)));
  lab->process_monitor_ = std::jthread([lab = lab.get()](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      lab->set_failure(lab->cluster_->check_processes());
      std::this_thread::sleep_for(kMonitorInterval);
    }
  });
  const auto add_client = [&](const std::string& name) {
    lab->clients_[name] = std::make_unique<ApiClient>(
        ApiClientOptions{.endpoints = lab->cluster_->get_api_endpoints(name),
                         .retry_timeout = 0s,
                         .tls = lab->cluster_->get_tls_identity()});
  };
  add_client("");
  for (const NodeSpec& node : nodes) {
    if (is_controller(node)) {
      add_client(node.name);
      ZINNIA_RETURN_IF_ERROR(
          lab->wait_until([&] { return lab->check_controller(node.name); }, 100ms));
    }
  }
  ZINNIA_RETURN_IF_ERROR(lab->declare_site_links());
  return lab;
}

absl::Status Lab::declare_site_links() {
  proto::OperationRequest request;
  for (const auto& [sites, bits_per_s] : scenario_.network.declared_bits_per_s) {
    proto::PlannerSettings::SiteLink& link = *request.mutable_configure()->add_site_links();
    link.set_from(sites.first);
    link.set_to(sites.second);
    link.set_bits_per_s(bits_per_s);
  }
  return request.has_configure()
             ? fetch_value([&](ApiClient& api) { return api.start_operation(request); }).status()
             : absl::OkStatus();
}

ApiClient& Lab::get_api(const std::string& controller) {
  if (!controller.empty()) {
    return *clients_.at(controller);
  }
  std::vector<ApiClient*> usable_clients;
  for (const auto& [name, client] : clients_) {
    if (!name.empty() && cluster_->can_reach_quorum(name)) {
      usable_clients.push_back(client.get());
    }
  }
  return usable_clients.empty() || usable_clients.size() + 1 == clients_.size()
             ? *clients_.at("")
             : *usable_clients.front();
}

absl::Status Lab::check_controller(const std::string& name) {
  ZINNIA_ASSIGN_OR_RETURN(const proto::ClusterStatus status, get_api(name).get_status());
  const size_t switch_count = std::ranges::count_if(scenario_.nodes, [this](const NodeSpec& node) {
    return !is_controller(node) && cluster_->is_running(node.name);
  });
  if (!status.quorum()) {
    return absl::UnavailableError(absl::StrCat("controller ", name, " has no quorum"));
  }
  if (status.connected_switch_count() < switch_count) {
    return absl::UnavailableError(absl::StrCat("controller ", name, " sees ",
                                               status.connected_switch_count(), " of ",
                                               switch_count, " switches"));
  }
  return absl::OkStatus();
}

proto::SliceSpec Lab::assign_sockets(proto::SliceSpec slice) {
  for (proto::AttachmentSpec& attachment : *slice.mutable_attachments()) {
    if (!attachment.has_tap() && !attachment.has_vxlan() && attachment.stream().listen().empty()) {
      attachment.mutable_stream()->set_listen(
          cluster_->get_attachment_socket(slice.name(), attachment.name()) +
          (is_movable(attachment) ? ".{gateway}" : ""));
    }
  }
  return slice;
}

absl::StatusOr<proto::ApplyReply> Lab::apply_slice(const proto::SliceSpec& slice,
                                                   const std::string& controller) {
  proto::SliceSpec spec = assign_sockets(slice);
  for (const proto::Tenant& tenant : scenario_.tenants) {
    if (tenant.slice().name() == slice.name()) {
      add_filler_rules(tenant.filler_rule_count(), spec);
    }
  }
  auto reply = fetch_value([&](ApiClient& api) { return api.apply_slice(spec); }, controller);
  if (!reply.ok()) {
    return absl::Status(reply.status().code(), absl::StrCat("cannot apply slice ", slice.name(),
                                                            ": ", reply.status().message()));
  }
  return reply;
}

absl::Status Lab::create_slices() {
  std::vector<const proto::SliceSpec*> slices;
  std::set<std::string> names;
  for (const proto::Tenant& tenant : scenario_.tenants) {
    if (!tenant.deferred()) {
      slices.push_back(&tenant.slice());
      names.insert(tenant.slice().name());
    }
  }
  const size_t thread_count = std::clamp<size_t>(
      slices.size() / (kSlicesPerNodeAndRequest * scenario_.nodes.size()), 1, kMaxRequestCount);
  ZINNIA_RETURN_IF_ERROR(run_concurrently(slices.size(), thread_count, [&](size_t index) {
    return apply_slice(*slices[index]).status();
  }));
  // A request for each slice would add its own time to that of the creation.
  ZINNIA_ASSIGN_OR_RETURN(const proto::SliceList list,
                          fetch_value([](ApiClient& api) { return api.list_slices(); }));
  for (const proto::SliceView& slice : list.slices()) {
    if (slice.health() == proto::HEALTH_PROTECTED) {
      names.erase(slice.name());
    }
  }
  for (const std::string& name : names) {
    ZINNIA_RETURN_IF_ERROR(wait_until_protected(name));
  }
  return absl::OkStatus();
}

absl::Status Lab::wait_until_protected(const std::string& slice) {
  return wait_until([&]() -> absl::Status {
    ZINNIA_ASSIGN_OR_RETURN(const proto::SliceView view, get_api().get_slice(slice));
    return view.health() == proto::HEALTH_PROTECTED ? absl::OkStatus()
                                                    : absl::UnavailableError(describe_health(view));
  });
}

absl::Status Lab::wait_until_recovered() {
  return wait_until([&]() -> absl::Status {
    for (const NodeSpec& node : scenario_.nodes) {
      if (is_controller(node) && cluster_->can_reach_quorum(node.name)) {
        ZINNIA_RETURN_IF_ERROR(check_controller(node.name));
      }
    }
    ZINNIA_ASSIGN_OR_RETURN(const proto::SliceList list, get_api().list_slices());
    for (const proto::SliceView& slice : list.slices()) {
      if (slice.health() != proto::HEALTH_PROTECTED) {
        return absl::UnavailableError(describe_health(slice));
      }
    }
    return absl::OkStatus();
  });
}

absl::Status Lab::get_failure() const {
  const std::scoped_lock lock(mutex_);
  return is_interrupted() ? absl::CancelledError("interrupted") : failure_;
}

void Lab::set_failure(const absl::Status& status) {
  const std::scoped_lock lock(mutex_);
  failure_.Update(status);
}

absl::Status Lab::wait_until(absl::FunctionRef<absl::Status()> condition, Duration poll_interval) {
  return lab::wait_until(
      [&] {
        const absl::Status failure = get_failure();
        return failure.ok() ? condition() : absl::AbortedError(failure.message());
      },
      scenario_.timeout, poll_interval);
}

absl::Status Lab::sleep_for(Duration duration) const {
  const Time deadline = read_clock() + duration;
  for (Time now = read_clock(); now < deadline && get_failure().ok(); now = read_clock()) {
    std::this_thread::sleep_for(std::min(deadline - now, kMonitorInterval));
  }
  return get_failure();
}

bool is_finished(const proto::MoveView& move) {
  return move.state() == proto::MoveView::STATE_COMMITTED ||
         move.state() == proto::MoveView::STATE_ABORTED ||
         move.state() == proto::MoveView::STATE_CANCELLED;
}

bool is_finished(const proto::OperationView& operation) {
  return operation.state() != proto::OperationView::STATE_RUNNING &&
         operation.state() != proto::OperationView::STATE_UNSPECIFIED;
}

}  // namespace zinnia::lab
