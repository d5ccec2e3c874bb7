#pragma once

// What the stored record of an attachment says about its gateways.

#include "reconciler/state/step.h"

namespace zinnia::reconciler {

// Every registered gateway.
std::vector<std::string> list_gateways(const StoreCache& store);

// The gateways that `spec` names, or the registered ones of its site.
std::vector<std::string> list_allowed_gateways(const StoreCache& store,
                                               const proto::AttachmentSpec& spec);

bool is_gateway_allowed(const proto::AttachmentSpec& spec, const proto::Hello& gateway);

// Returns SLICE/ATTACHMENT.
std::string get_full_name(const proto::AttachmentRecord& attachment);

inline constexpr const char* kUnconfirmedAttachmentMessage =
    "the store was rebuilt or restored; waiting for the reports of its gateways and vswitches";

// Whether the record was written in the store's present generation.
bool is_confirmed(const StoreCache& store, const proto::AttachmentRecord& attachment);

// Whether an adoption has left open which process is active. Only members get such a record.
inline bool is_unbound(const proto::AttachmentUpdate& update) {
  return update.incarnation().empty();
}

// Whether `gateway` may open the address of the confirmed `attachment`.
inline bool is_gateway_confirmed(const proto::AttachmentRecord& attachment,
                                 const std::string& gateway) {
  return std::ranges::count(attachment.unconfirmed_gateways(), gateway) == 0;
}

}  // namespace zinnia::reconciler
