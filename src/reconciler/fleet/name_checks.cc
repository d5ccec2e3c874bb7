#include "reconciler/fleet/name_checks.h"

#include <fmt/format.h>

#include "base/suggestion.h"

namespace zinnia::reconciler {
namespace {

absl::Status check_name(const StoreCache& store, std::string_view noun, const std::string& name,
                        const std::string& (proto::Hello::*get_name)() const) {
  std::set<std::string> names;
  for (const proto::StoreRecord* record : store.list_records(kSwitchPrefix)) {
    names.insert((record->switch_record().identity().*get_name)());
  }
  if (names.contains(name)) {
    return absl::OkStatus();
  }
  return absl::NotFoundError(fmt::format("unknown {} \"{}\"; {}", noun, name,
                                         names.empty()
                                             ? "no switch is registered"
                                             : suggest_name(name, {names.begin(), names.end()})));
}

}  // namespace

absl::Status check_switch_name(const StoreCache& store, const std::string& name) {
  return store.find_switch(name) != nullptr
             ? absl::OkStatus()
             : check_name(store, "switch", name, &proto::Hello::name);
}

absl::Status check_machine_name(const StoreCache& store, const std::string& name) {
  return check_name(store, "machine", name, &proto::Hello::machine);
}

absl::Status check_site_name(const StoreCache& store, const std::string& name) {
  return check_name(store, "site", name, &proto::Hello::site);
}

absl::Status check_host_site_name(const StoreCache& store, const std::string& name) {
  if (!store.get_indexes().switches_by_site.get_values(name).empty()) {
    return absl::OkStatus();
  }
  absl::Status status = check_site_name(store, name);
  status.Update(
      absl::NotFoundError(fmt::format("site {} has only gateways, which host no vswitch", name)));
  return status;
}

}  // namespace zinnia::reconciler
