#include "cli/update_effects.h"

#include <fmt/core.h>

#include <algorithm>
#include <filesystem>
#include <map>
#include <set>

#include "cli/flow_paths.h"
#include "cli/spec_changes.h"
#include "function/nat/nat_settings.h"
#include "function/settings_memory.h"
#include "spec/attachment_spec.h"

namespace zinnia::cli {
namespace {

using Diff = proto::DiffOutput;

// Distinguishes a removed attachment from a renamed one that takes its name. No name contains it.
constexpr char kRemovalMark = '\n';

void add_reason(Diff::Effect* effect, Diff::Loss loss, std::string subject,
                std::string_view reason) {
  std::erase(subject, kRemovalMark);
  effect->set_loss(std::max(effect->loss(), loss));
  effect->add_reasons(fmt::format("{}: {}", subject, reason));
}

// Only the gateway can resolve the directories of two paths. The arguments are quoted.
bool may_name_one_socket(const std::string& first, const std::string& second) {
  return first.starts_with("\"unix:") && second.starts_with("\"unix:") &&
         std::filesystem::path(first).filename() == std::filesystem::path(second).filename();
}

void add_field_effects(const SpecChange& change, Diff::Slice& diff) {
  const std::string& type = change.field->containing_type()->name();
  const std::string field = type + "." + change.field->name();
  const auto is_any_of = [&](std::initializer_list<std::string_view> names) {
    return std::ranges::count(names, type) + std::ranges::count(names, field) != 0;
  };
  const auto add_packet_reason = [&](Diff::Loss loss, std::string_view reason) {
    add_reason(diff.mutable_packets(), loss, change.path, reason);
  };
  const auto add_unknown_effects = [&](std::string_view reason) {
    add_reason(diff.mutable_state(), Diff::LOSS_UNKNOWN, change.path, reason);
    add_packet_reason(Diff::LOSS_UNKNOWN, reason);
  };
  // The other functions of this file cover the topology and the gateways.
  if (is_any_of({"SliceSpec", "VSwitchSpec", "FunctionSpec", "AttachmentSpec.gateway",
                 "AttachmentSpec.gateways", "AttachmentSpec.site"})) {
    return;
  }
  if (is_any_of({"SliceLimits", "FirewallSpec.rules", "RouterSpec.routes", "VxlanAttachment.mtu",
                 "NatSpec.ports", "NatSpec.ports_per_subscriber",
                 "NatSpec.sessions_per_subscriber"}) ||
      (change.old_value.empty() &&
       is_any_of({"Service.backends", "NatSpec.pool", "RouterSpec.ports"}))) {
    return;
  }
  if (field == "Service.backends") {
    add_unknown_effects("a removed or drained backend's flows end at its drain deadline");
  } else if (field == "NatSpec.static_mappings") {
    add_unknown_effects("any session on the mapping's endpoints ends");
  } else if (field == "NatSpec.pool") {
    add_packet_reason(Diff::LOSS_UNKNOWN, "hairpinning to a removed address stops");
  } else if (field == "NatSpec.filtering") {
    add_packet_reason(Diff::LOSS_UNKNOWN,
                      "a dependent mode drops inbound UDP and ICMP until the next outbound packet");
  } else if (type == "ProgramSpec") {
    add_packet_reason(Diff::LOSS_UNKNOWN, "the effect depends on the program");
  } else if (field == "StreamAttachment.peers") {
    add_packet_reason(Diff::LOSS_UNKNOWN, "the client is disconnected if it is now excluded");
  } else if (field == "StreamAttachment.listen" &&
             may_name_one_socket(change.old_value, change.new_value)) {
    add_packet_reason(Diff::LOSS_UNKNOWN,
                      "traffic stops until the tenant uses the new port, unless both paths name "
                      "one file");
  } else if (is_any_of({"StreamAttachment", "TapAttachment", "VxlanAttachment",
                        "AttachmentSpec.stream", "AttachmentSpec.tap", "AttachmentSpec.vxlan"})) {
    add_packet_reason(Diff::LOSS_YES, "traffic stops until the tenant uses the new port");
  } else if (type == "AttachmentSpec") {
    add_packet_reason(Diff::LOSS_UNKNOWN, "the effect depends on the tenant's network");
  } else {
    add_unknown_effects("the effect depends on the existing flows");
  }
}

// VSWITCH/FUNCTION/KIND of each function that filters or rewrites by flow, in pipeline order.
std::set<std::vector<std::string>> list_stateful_pipelines(const proto::SliceSpec& spec) {
  std::set<std::vector<std::string>> pipelines;
  for (const proto::VSwitchSpec& vswitch : spec.vswitches()) {
    std::vector<std::string> names;
    for (const proto::FunctionSpec& function : vswitch.functions()) {
      if (is_stateful_function(function)) {
        names.push_back(fmt::format("{}/{}/{}", vswitch.name(), function.name(),
                                    static_cast<int>(function.kind_case())));
      }
    }
    if (!names.empty()) {
      pipelines.insert(std::move(names));
    }
  }
  return pipelines;
}

// The NATs of a vswitch share the room that limits.memory_bytes has for their logs.
void add_log_effects(const proto::SliceSpec& current, const proto::SliceSpec& planned,
                     Diff::Effect* state) {
  for (const proto::VSwitchSpec& vswitch : current.vswitches()) {
    const auto next =
        std::ranges::find(planned.vswitches(), vswitch.name(), &proto::VSwitchSpec::name);
    if (next == planned.vswitches().end()) {
      continue;
    }
    const uint32_t max_count = compute_max_log_records(planned.limits(), next->functions());
    const auto exceeds_maximum = [&](const proto::FunctionSpec& function) {
      const uint32_t count = function.nat().log_records();
      return function.has_nat() && (count != 0 ? count : kDefaultLogRecordCount) > max_count;
    };
    if (max_count < compute_max_log_records(current.limits(), vswitch.functions()) &&
        std::ranges::any_of(vswitch.functions(), exceeds_maximum)) {
      add_reason(state, Diff::LOSS_UNKNOWN, fmt::format("vswitches[{}]", vswitch.name()),
                 fmt::format("limits.memory_bytes leaves each NAT's log {} records", max_count));
    }
  }
}

// A renamed TAP attachment keeps its ID, its port and its link. Returns `current` with the names
// that its attachments have in `planned`.
proto::SliceView rename_attachments(proto::SliceView current, const proto::SliceView& planned) {
  std::map<std::string, std::string> new_names;
  for (const proto::AttachmentView& view : current.attachments()) {
    const auto next =
        std::ranges::find(planned.attachments(), view.id(), &proto::AttachmentView::id);
    if (view.id() != 0 && next != planned.attachments().end() && next->name() != view.name()) {
      new_names[view.name()] = next->name();
      // The former holder of that name is removed, unless it is renamed too.
      new_names.try_emplace(next->name(), kRemovalMark + next->name());
    }
  }
  const auto rename_attachment = [&](std::string* name) {
    if (const auto entry = new_names.find(*name); entry != new_names.end()) {
      *name = entry->second;
    }
  };
  for (proto::AttachmentView& view : *current.mutable_attachments()) {
    rename_attachment(view.mutable_name());
  }
  for (proto::AttachmentSpec& spec : *current.mutable_spec()->mutable_attachments()) {
    rename_attachment(spec.mutable_name());
  }
  for (proto::LinkSpec& link : *current.mutable_spec()->mutable_links()) {
    rename_attachment(link.mutable_from());
    rename_attachment(link.mutable_to());
  }
  return current;
}

void add_attachment_effects(const proto::SliceView& current, const proto::SliceView& planned,
                            Diff::Effect* packets) {
  for (const proto::AttachmentView& view : current.attachments()) {
    const std::string path = fmt::format("attachments[{}]", view.name());
    const auto next =
        std::ranges::find(planned.attachments(), view.name(), &proto::AttachmentView::name);
    if (next == planned.attachments().end()) {
      add_reason(packets, Diff::LOSS_YES, path,
                 "the gateway closes the port and drops the frames that it holds");
    } else if (next->gateway() != view.gateway() && view.lanes().empty() &&
               // `apply` first moves the attachment to a standby.
               std::ranges::count(view.standbys(), next->gateway()) == 0) {
      add_reason(packets, Diff::LOSS_YES, path,
                 fmt::format("traffic stops until the tenant uses gateway {} instead of {}",
                             next->gateway(), view.gateway()));
    }
  }
  for (const proto::AttachmentSpec& spec : current.spec().attachments()) {
    const auto& next_specs = planned.spec().attachments();
    const auto next = std::ranges::find(next_specs, spec.name(), &proto::AttachmentSpec::name);
    if (next != next_specs.end() && is_movable(*next) != is_movable(spec)) {
      add_reason(packets, Diff::LOSS_YES, fmt::format("attachments[{}]", spec.name()),
                 "a change to or from one `gateway` reopens the port");
    }
  }
}

void add_link_effects(const proto::SliceView& current, const proto::SliceSpec& spec,
                      Diff::Effect* packets) {
  for (const proto::LinkSpec& link : current.spec().links()) {
    if (std::ranges::any_of(spec.links(), [&link](const proto::LinkSpec& other) {
          return std::minmax(link.from(), link.to()) == std::minmax(other.from(), other.to());
        })) {
      continue;
    }
    const std::string subject = fmt::format("link from {} to {}", link.from(), link.to());
    if (current.health() != proto::HEALTH_PROTECTED) {
      add_reason(packets, Diff::LOSS_UNKNOWN, subject,
                 "it may not deliver its packets, because the slice is not protected");
    }
  }
}

}  // namespace

Diff::Slice build_slice_diff(const proto::SliceView& current, const proto::ApplyReply& plan) {
  const proto::SliceSpec& spec = plan.slice().spec();
  Diff::Slice diff;
  diff.set_name(plan.slice().name());
  diff.set_outcome(plan.outcome());
  diff.mutable_state()->set_loss(Diff::LOSS_NO);
  diff.mutable_packets()->set_loss(Diff::LOSS_NO);
  if (plan.outcome() == proto::ApplyReply::OUTCOME_UNCHANGED) {
    return diff;
  }
  for (const std::string& name : plan.discarded_functions()) {
    add_reason(diff.mutable_state(), Diff::LOSS_YES, name,
               std::ranges::count(name, '/') == 1
                   ? "the function is removed or renamed"
                   : "the map is removed or renamed, or has another generation");
  }
  for (const SpecChange& change : list_spec_changes(current.spec(), spec)) {
    Diff::Change& output = *diff.add_changes();
    output.set_path(change.path);
    output.set_old_value(change.old_value);
    output.set_new_value(change.new_value);
  }
  const proto::SliceView renamed = rename_attachments(current, plan.slice());
  for (const SpecChange& change : list_spec_changes(renamed.spec(), spec)) {
    add_field_effects(change, diff);
  }
  if (plan.outcome() == proto::ApplyReply::OUTCOME_CREATED) {
    return diff;
  }
  add_log_effects(current.spec(), spec, diff.mutable_state());
  add_attachment_effects(renamed, plan.slice(), diff.mutable_packets());
  add_link_effects(renamed, spec, diff.mutable_packets());
  if (list_stateful_pipelines(current.spec()) != list_stateful_pipelines(spec) ||
      changes_flow_paths(renamed.spec(), spec)) {
    add_reason(diff.mutable_packets(), Diff::LOSS_UNKNOWN, "vswitches",
               "adding, removing or reordering a firewall, NAT or load balancer may break "
               "established connections");
  }
  if (diff.changes().empty() || plan.slice().generation() != current.generation() + 1) {
    for (Diff::Effect* effect : {diff.mutable_state(), diff.mutable_packets()}) {
      add_reason(effect, Diff::LOSS_UNKNOWN, "slice",
                 "it has changed during the comparison, or the controller must rewrite its record");
    }
  }
  return diff;
}

}  // namespace zinnia::cli
