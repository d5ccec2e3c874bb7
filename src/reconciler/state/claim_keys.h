#pragma once

// Index keys that find the few attachments whose claims may conflict with a given one. Whenever
// find_conflict() reports a conflict, a lookup key of one claim is an index key of the other.

#include <span>
#include <string>
#include <vector>

#include "spec/attachment_spec.h"
#include "zinnia/control.pb.h"

namespace zinnia::reconciler {

// The keys cover every gateway that `spec` allows, and depend on no other record.
std::vector<std::string> list_claim_index_keys(const proto::AttachmentSpec& spec);
// The same for the specification and the real socket path in a report of `gateway`.
std::vector<std::string> list_claim_index_keys(const proto::AttachmentStatus& status,
                                               const std::string& gateway);

// `claim` is at `gateway`. `namespace_peers` are the other gateways in its network namespace.
std::vector<std::string> list_claim_lookup_keys(
    const AttachmentClaim& claim, const proto::Hello& gateway,
    std::span<const proto::Hello* const> namespace_peers);

// The index key of every attachment of a gateway group.
std::string make_anycast_key(uint32_t anycast_ip);
// The index key of those whose lane at the gateway process `incarnation` has `may_announce`.
std::string make_announcement_key(uint32_t anycast_ip, std::string_view incarnation);
// The keys of its specification and its announcements.
std::vector<std::string> list_claim_index_keys(const proto::AttachmentUpdate& update);

}  // namespace zinnia::reconciler
