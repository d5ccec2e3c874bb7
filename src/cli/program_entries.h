// The entries of a tenant's program, as `zinnia program` shows them.
#pragma once

#include "cli/console.h"
#include "zinnia/function.pb.h"
#include "zinnia/program_module.pb.h"
#include "zinnia/program_output.pb.h"

namespace zinnia::cli {

using ProgramEntries = google::protobuf::RepeatedPtrField<proto::ProgramEntryList::Entry>;

// Appends `flow` with the field names of `module`, which is valid. Fails if it is of another
// version.
absl::Status append_program_entry(const proto::ProgramModule& module, const proto::Flow& flow,
                                  ProgramEntries& entries);

std::vector<Row> make_entry_rows(const ProgramEntries& entries);

}  // namespace zinnia::cli
