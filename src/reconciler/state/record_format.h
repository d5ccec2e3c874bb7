#pragma once

#include <optional>
#include <string>

#include "reconciler/interface.h"
#include "zinnia/store.pb.h"

namespace zinnia::reconciler {

// Parses a stored value and converts format 1 to format 2. The store keeps the earlier format,
// and the result its `format_version`, until the record is next written. Empty if `value` is
// malformed or has an unknown format.
std::optional<proto::StoreRecord> parse_record(const std::string& value);
// Null for a deletion, and if parse_record() fails.
std::shared_ptr<const proto::StoreRecord> parse_event(const StateEvent& event);

}  // namespace zinnia::reconciler
