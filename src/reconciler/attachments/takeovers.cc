#include "reconciler/attachments/takeovers.h"

#include <fmt/format.h>

#include "reconciler/state/attachment_records.h"

namespace zinnia::reconciler {

void record_takeover(Step& step, const proto::AttachmentRecord& attachment,
                     const std::string& successor, const std::string& replaced_gateway) {
  proto::AttachmentRecord& edited = step.edit_attachment(attachment.update().attachment_id());
  if (edited.takeover_count() == attachment.takeover_count()) {
    edited.clear_last_takeovers();
  }
  edited.set_takeover_count(edited.takeover_count() + 1);
  edited.set_replaced_gateway(replaced_gateway);
  proto::AttachmentRecord::Takeover& takeover = *edited.add_last_takeovers();
  takeover.set_sequence(edited.takeover_count());
  takeover.set_gateway(successor);
  takeover.set_replaced_gateway(replaced_gateway);
  step.events.push_back(
      fmt::format("attachment {}: {}", get_full_name(attachment), describe_takeover(takeover)));
}

void record_takeovers(Step& step, const proto::AttachmentRecord& attachment,
                      const std::string& successor, Epoch epoch) {
  const ClusterState& state = step.state;
  const proto::AttachmentUpdate& update = attachment.update();
  std::map<Epoch, proto::AttachmentRecord::Takeover> takeovers;
  for (const IncarnationId& incarnation :
       state.observations.get_reporting_switches(update.attachment_id())) {
    const Session& session = *state.observations.find_session(incarnation);
    const proto::AttachmentStatus* status = find_value(session.attachments, update.attachment_id());
    if (status == nullptr) {
      continue;
    }
    for (const proto::AttachmentStatus::Takeover& reported : status->takeovers()) {
      const std::string replaced_gateway = state.describe_address(reported.replaced_address());
      takeovers[reported.epoch()].set_gateway(session.identity.name());
      takeovers[reported.epoch()].set_replaced_gateway(replaced_gateway);
      // That gateway may have failed before it could report its own takeover.
      if (auto& former = takeovers[reported.replaced_epoch()]; former.gateway().empty()) {
        former.set_gateway(replaced_gateway);
      }
    }
  }
  takeovers[update.epoch()].set_gateway(update.spec().gateway());
  takeovers[epoch].set_gateway(successor);
  for (auto entry = takeovers.upper_bound(update.epoch()); entry != takeovers.upper_bound(epoch);
       ++entry) {
    const auto& [former_epoch, former] = *std::prev(entry);
    auto& [takeover_epoch, takeover] = *entry;
    const bool may_have_moved = former_epoch == update.epoch() && update.has_move();
    if (takeover.replaced_gateway().empty() && former_epoch + 1 == takeover_epoch &&
        !may_have_moved) {
      takeover.set_replaced_gateway(former.gateway());
    }
    record_takeover(step, attachment, takeover.gateway(), takeover.replaced_gateway());
  }
}

std::string describe_takeover(const proto::AttachmentRecord::Takeover& takeover) {
  return fmt::format(
      "gateway {} has taken over from {}", takeover.gateway(),
      takeover.replaced_gateway().empty() ? "an unknown gateway" : takeover.replaced_gateway());
}

}  // namespace zinnia::reconciler
