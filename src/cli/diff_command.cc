// `diff`.
#include <fmt/core.h>

#include "cli/commands.h"
#include "cli/slice_check.h"
#include "cli/slice_files.h"
#include "cli/update_effects.h"
#include "config/scalar_text.h"

namespace zinnia::cli {
namespace {

using Diff = proto::DiffOutput;

void print_effect(std::string_view label, const Diff::Effect& effect, Console& console) {
  console.print_line(fmt::format("  {}: {}", label, format_enum(effect.loss())));
  for (const std::string& reason : effect.reasons()) {
    console.print_line("    " + reason);
  }
}

void print_slice_diff(const Diff::Slice& diff, Console& console) {
  console.print_line(fmt::format("slice/{} would be {}", diff.name(), format_enum(diff.outcome())));
  for (const Diff::Change& change : diff.changes()) {
    console.print_line(fmt::format("  {}:", change.path()));
    console.print_text(change.old_value(), "-   ");
    console.print_text(change.new_value(), "+   ");
  }
  print_effect("Loses state", diff.state(), console);
  print_effect("Loses packets", diff.packets(), console);
}

absl::Status run_diff(const std::vector<std::string>& paths, ApiClient& client, Console& console) {
  const auto documents = load_slice_files(paths);
  if (!documents.ok()) {
    return documents.status();
  }
  Diff output;
  for (const SliceDocument& document : *documents) {
    const auto plan = check_slice(client, document.spec, /*allows_packet_loss=*/true);
    if (!plan.ok()) {
      return absl::IsUnavailable(plan.status()) ? plan.status()
                                                : document.source.locate_error(plan.status());
    }
    absl::StatusOr<proto::SliceView> current = proto::SliceView();
    if (plan->reply.outcome() == proto::ApplyReply::OUTCOME_UPDATED) {
      current = client.get_slice(document.spec.name());
      if (!current.ok()) {
        return current.status();
      }
    }
    Diff::Slice& diff = *output.add_slices() = build_slice_diff(*current, plan->reply);
    if (!plan->packet_loss_cause.empty()) {
      diff.mutable_packets()->set_loss(Diff::LOSS_YES);
      diff.mutable_packets()->add_reasons("`apply` refuses it: " + plan->packet_loss_cause);
    }
  }
  const bool is_structured = console.print_if_structured(output);
  int changed_count = 0;
  for (const Diff::Slice& diff : output.slices()) {
    if (diff.outcome() != proto::ApplyReply::OUTCOME_UNCHANGED) {
      ++changed_count;
      if (!is_structured) {
        print_slice_diff(diff, console);
      }
    }
  }
  console.print_note(
      fmt::format("{} of {} slices would change", changed_count, output.slices_size()));
  if (changed_count != 0) {
    console.record_differences();
  }
  return absl::OkStatus();
}

}  // namespace

void add_diff_command(CommandTable& commands) {
  const auto paths = std::make_shared<std::vector<std::string>>();
  commands
      .add_command("diff",
                   "Show what `apply` would change, and whether that loses state or packets",
                   {bind_options(run_diff, paths)})
      .add_option("-f,--file", *paths, "Slice files or directories; - is standard input")
      ->type_name("FILE")
      ->required();
}

}  // namespace zinnia::cli
