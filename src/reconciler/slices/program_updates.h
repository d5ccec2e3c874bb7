// Which maps of a program keep their entries in an update.
#pragma once

#include "reconciler/state/step.h"

namespace zinnia::reconciler {

// Refuses the programs of a valid `spec` below feature level 5, and an update that would have to
// discard the entries of a map whose `generation` it does not change. Otherwise returns
// VSWITCH/FUNCTION/MAP for each map that a continued program loses.
absl::StatusOr<std::vector<std::string>> check_program_updates(const Step& step,
                                                               const proto::SliceSpec& spec,
                                                               const proto::SliceRecord& previous);

// Sets the `table_ids` and `secret` of `program`, which is in `entry` and has passed that check.
// `former` is the program that it continues, or empty.
void assign_program_ids(const StoreCache& store, const ReconcilerOptions& options,
                        const proto::ProgramSpec& former, proto::ProgramSpec& program,
                        proto::SliceRecord::VSwitch& entry);

// Returns a small program that these functions cannot tell from `program` as a `former` one. A
// restored store gets it back from the switches.
proto::ProgramSpec make_program_outline(const proto::ProgramSpec& program);

}  // namespace zinnia::reconciler
