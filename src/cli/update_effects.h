// What an update loses, by docs/updates.md. The controller's dry run decides which functions lose
// their state and which attachments change their gateway. A field without a rule is `unknown`.
#pragma once

#include "zinnia/cli.pb.h"

namespace zinnia::cli {

// `plan` is the reply to a dry run, and `current` is empty unless that is an update.
proto::DiffOutput::Slice build_slice_diff(const proto::SliceView& current,
                                          const proto::ApplyReply& plan);

}  // namespace zinnia::cli
