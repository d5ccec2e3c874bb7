#include "cli/program_entries.h"

#include <fmt/core.h>

#include "bpf/record_text.h"
#include "cli/format.h"
#include "function/common/settings.h"

namespace zinnia::cli {

absl::Status append_program_entry(const proto::ProgramModule& module, const proto::Flow& flow,
                                  ProgramEntries& entries) {
  const auto table = std::ranges::find(module.tables(), flow.table(), &bpf::TableDeclaration::name);
  if (table == module.tables().end() || table->key().size() != flow.key().size() ||
      table->value().size() != flow.value().size()) {
    return absl::UnavailableError(fmt::format(
        "map {} is of another version of the program; try again after the update", flow.table()));
  }
  proto::ProgramEntryList::Entry& entry = *entries.Add();
  entry.set_vswitch(flow.vswitch());
  entry.set_table(flow.table());
  entry.set_key(bpf::format_record(table->key(), view_string(flow.key())));
  entry.set_value(bpf::format_record(table->value(), view_string(flow.value())));
  // A deadline can lie slightly beyond the longest timeout.
  if (flow.expires_in_s() < 2 * kMaxTimeoutSeconds) {
    entry.set_expires_in_s(flow.expires_in_s());
  }
  return absl::OkStatus();
}

std::vector<Row> make_entry_rows(const ProgramEntries& entries) {
  std::vector<Row> rows{{"VSWITCH", "MAP", "KEY", "VALUE", "EXPIRES"}};
  for (const proto::ProgramEntryList::Entry& entry : entries) {
    rows.push_back({entry.vswitch(), entry.table(), entry.key(), entry.value(),
                    entry.has_expires_in_s() ? format_seconds(entry.expires_in_s()) : ""});
  }
  return rows;
}

}  // namespace zinnia::cli
