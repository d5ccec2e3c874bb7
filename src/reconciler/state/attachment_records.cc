#include "reconciler/state/attachment_records.h"

#include <algorithm>
#include "spec/attachment_spec.h"

namespace zinnia::reconciler {

std::vector<std::string> list_gateways(const StoreCache& store) {
  std::vector<std::string> gateways;
  for (const auto& [site, names] : store.get_indexes().gateways_by_site.get_entries()) {
    gateways.insert(gateways.end(), names.begin(), names.end());
  }
  return gateways;
}

std::vector<std::string> list_allowed_gateways(const StoreCache& store,
                                               const proto::AttachmentSpec& spec) {
  if (spec.site().empty()) {
    return list_named_gateways(spec);
  }
  const std::set<std::string>& names = store.get_indexes().gateways_by_site.get_values(spec.site());
  return {names.begin(), names.end()};
}

bool is_gateway_allowed(const proto::AttachmentSpec& spec, const proto::Hello& gateway) {
  return spec.site().empty() ? std::ranges::count(list_named_gateways(spec), gateway.name()) != 0
                             : spec.site() == gateway.site();
}

std::string get_full_name(const proto::AttachmentRecord& attachment) {
  return attachment.slice_name() + "/" + attachment.update().spec().name();
}

bool is_confirmed(const StoreCache& store, const proto::AttachmentRecord& attachment) {
  return store.is_current(attachment.update().version());
}

}  // namespace zinnia::reconciler
