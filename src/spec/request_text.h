// How requests appear in the CLI, the API's views and events.
#pragma once

#include <string>

#include "zinnia/api.pb.h"

namespace zinnia {

// SLICE/VSWITCH, or SLICE if `vswitch` is empty.
std::string format_vswitch_path(const std::string& slice, const std::string& vswitch);

// Such as "machine host1".
std::string describe_selector(const proto::SwitchSelector& selector);

// Returns the arguments of the `zinnia` command that sends `request`.
std::string format_request(const proto::OperationRequest& request);
// The site of a rebalance, consolidation or spread. Empty selects every site.
const std::string& get_site_scope(const proto::OperationRequest& request);
// Null unless `request` is a split or a merge.
const proto::ReshardRequest* find_reshard_request(const proto::OperationRequest& request);

// Returns "move", "split" or "merge".
std::string get_move_kind(const proto::MoveView& move);
// Such as "from 1 to 2 shards". Empty unless `move` is a split or a merge.
std::string describe_shard_change(const proto::MoveView& move);

}  // namespace zinnia
