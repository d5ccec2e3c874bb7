#pragma once

// A function's ports outlive its state: the store keeps each primary's PortClaim, and turns it into
// quarantines when the function ends. See journal/port-ownership.md.

#include "reconciler/replicas/vswitch_step.h"

namespace zinnia::reconciler {

// Stores the claims that the primary reports, and ends the quarantines that are due.
void update_port_claims(const VSwitchStep& vswitch);

// For a step that starts a new generation of the vswitch.
void quarantine_lost_ports(const VSwitchStep& vswitch);

// Quarantines the claims of the functions and pool addresses of `previous` that `slice` lacks, and
// gives each vswitch that `step` creates or reconfigures those of its slice's name. `slice` is
// empty for a deletion.
void quarantine_removed_ports(Step& step, const proto::SliceRecord& previous,
                              const proto::SliceRecord& slice);

// Precedes a transfer of buckets between these shards.
void transfer_port_quarantines(Step& step, const proto::Placement& source,
                               const proto::Placement& target);

// Appends those of `added` that `quarantines` lacks.
using PortQuarantines = google::protobuf::RepeatedPtrField<proto::PortQuarantine>;
void merge_port_quarantines(const PortQuarantines& added, PortQuarantines& quarantines);

// Erases the QuarantineRecord at `key` when its last quarantine ends.
void erase_ended_quarantine_record(Step& step, const std::string& key);

}  // namespace zinnia::reconciler
