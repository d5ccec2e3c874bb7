#pragma once

#include <filesystem>

#include "store/member_policy.h"

// The token of a forced rebuild is the cluster's ID plus a nonce that a member draws during the
// outage. A disk from before the outage has the ID but not the nonce, so it accepts no used token.
namespace zinnia::kv {

// Returns the nonzero nonce in `file`, which is created if necessary and possible. A copy of the
// file gets a new nonce, because the original's token may have been used since.
uint64_t load_force_nonce(const std::filesystem::path& file);

// Makes load_force_nonce() replace `nonce`, even if a rollback of the block device restores its
// file.
void revoke_force_nonce(uint64_t nonce);

// Returns the ID of the cluster that `token` names with the nonce of any member in `view`, as a
// MemberReport::force_token. Empty if there is none.
std::string resolve_force_token(const ClusterView& view, const std::string& token);

}  // namespace zinnia::kv
