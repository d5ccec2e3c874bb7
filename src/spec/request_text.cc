#include "spec/request_text.h"

#include <fmt/format.h>

#include "spec/shard_names.h"

namespace zinnia {
namespace {

std::string format_selector(const proto::SwitchSelector& selector) {
  if (!selector.machine().empty()) {
    return "--machine " + selector.machine();
  }
  if (!selector.rack().empty()) {
    return "--rack " + selector.rack();
  }
  if (!selector.site().empty()) {
    return "--site " + selector.site();
  }
  return selector.standby() ? "--standby" : selector.name();
}

}  // namespace

std::string format_vswitch_path(const std::string& slice, const std::string& vswitch) {
  return vswitch.empty() ? slice : slice + "/" + vswitch;
}

std::string describe_selector(const proto::SwitchSelector& selector) {
  if (!selector.machine().empty()) {
    return "machine " + selector.machine();
  }
  if (!selector.rack().empty()) {
    return "rack " + selector.rack();
  }
  return selector.site().empty() ? "switch " + selector.name() : "site " + selector.site();
}

const std::string& get_site_scope(const proto::OperationRequest& request) {
  if (request.has_spread()) {
    return request.spread().site();
  }
  return request.has_rebalance() ? request.rebalance().site() : request.consolidate().site();
}

const proto::ReshardRequest* find_reshard_request(const proto::OperationRequest& request) {
  if (request.has_split()) {
    return &request.split();
  }
  return request.has_merge() ? &request.merge() : nullptr;
}

std::string get_move_kind(const proto::MoveView& move) {
  if (!move.has_resharding()) {
    return "move";
  }
  return move.resharding().is_merge() ? "merge" : "split";
}

std::string describe_shard_change(const proto::MoveView& move) {
  const proto::MoveView::Resharding& resharding = move.resharding();
  return move.has_resharding() ? fmt::format("from {} to {}", resharding.former_shard_count(),
                                             format_shard_count(resharding.shard_count()))
                               : "";
}

std::string format_request(const proto::OperationRequest& request) {
  if (const proto::ReshardRequest* reshard = find_reshard_request(request)) {
    return fmt::format(
        "{} {}{}", request.has_split() ? "split" : "merge",
        format_vswitch_path(reshard->slice(), reshard->vswitch()),
        reshard->shards() == 0 ? "" : fmt::format(" --shards {}", reshard->shards()));
  }
  if (request.has_cordon() || request.has_uncordon()) {
    return request.has_cordon() ? "cordon " + format_selector(request.cordon())
                                : "uncordon " + format_selector(request.uncordon());
  }
  if (request.has_drain()) {
    return "drain " + format_selector(request.drain().of()) +
           (request.drain().to_sites().empty() ? "" : " --to-sites ") +
           fmt::to_string(fmt::join(request.drain().to_sites(), ",")) +
           (request.drain().allow_degraded() ? " --allow-degraded" : "") +
           (request.drain().allow_overload() ? " --allow-overload" : "") +
           (request.drain().allow_packet_loss() ? " --allow-packet-loss" : "") +
           (request.drain().allow_unverified() ? " --allow-unverified" : "");
  }
  if (request.has_rebalance() || request.has_consolidate() || request.has_spread()) {
    const std::string& site = get_site_scope(request);
    return proto::OperationRequest::descriptor()->FindFieldByNumber(request.kind_case())->name() +
           (site.empty() ? "" : " --site " + site) +
           (request.consolidate().cordon() ? " --cordon" : "") +
           (request.primaries_only() ? " --primaries-only" : "");
  }
  if (request.kind_case() == proto::OperationRequest::kDeleteSwitch) {
    return "delete switch " + request.delete_switch();
  }
  // A record of cli/rollout/journal.h.
  if (request.has_configure() && request.configure().ByteSizeLong() == 0 &&
      request.idempotency_key().starts_with("rollout/")) {
    return request.idempotency_key();
  }
  if (request.has_configure()) {
    return "settings " + request.configure().ShortDebugString();
  }
  if (!request.has_move()) {
    return "";
  }
  const proto::MoveRequest& move = request.move();
  return fmt::format("move {} --to {}{}{}{}", format_vswitch_path(move.slice(), move.vswitch()),
                     move.to(), move.backups().empty() ? "" : " --backups ",
                     fmt::join(move.backups(), ","),
                     move.allow_unverified() ? " --allow-unverified" : "");
}

}  // namespace zinnia
