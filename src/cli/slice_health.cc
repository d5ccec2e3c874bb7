#include "cli/slice_health.h"

#include <fmt/core.h>

#include "config/scalar_text.h"

namespace zinnia::cli {
namespace {

std::string describe_outdated_standbys(const proto::SliceView& slice) {
  std::string text;
  for (const proto::AttachmentView& view : slice.attachments()) {
    for (const std::string& name : view.outdated_standbys()) {
      text += fmt::format("; {}: waiting for standby {}", view.name(), name);
    }
  }
  return text;
}

}  // namespace

bool is_slice_protected(const proto::SliceView& slice) {
  return slice.health() == proto::HEALTH_PROTECTED && describe_outdated_standbys(slice).empty();
}

std::string describe_health(const proto::SliceView& slice) {
  std::string text = fmt::format("slice/{} is {}", slice.name(), format_enum(slice.health()));
  const auto append_details = [&text](const auto& views) {
    for (const auto& view : views) {
      text += view.detail().empty() ? "" : fmt::format("; {}: {}", view.name(), view.detail());
    }
  };
  append_details(slice.vswitches());
  append_details(slice.attachments());
  return text + describe_outdated_standbys(slice);
}

void print_unconfirmed_standbys(const proto::SliceView& slice, Console& console) {
  for (const proto::AttachmentView& view : slice.attachments()) {
    for (const std::string& name : view.unconfirmed_standbys()) {
      console.print_note(fmt::format(
          "slice/{}: standby {} of {} is not connected and has not confirmed the configuration",
          slice.name(), name, view.name()));
    }
  }
}

}  // namespace zinnia::cli
