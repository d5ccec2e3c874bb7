#include "reconciler/updates/tenant_policy.h"

#include <fmt/format.h>
#include <google/protobuf/util/message_differencer.h>

#include "function/settings_memory.h"
#include "reconciler/attachments/attachment_adoption.h"
#include "reconciler/restore/slice_adoption.h"
#include "reconciler/state/deletions.h"
#include "reconciler/state/slice_reports.h"
#include "spec/contract.h"

namespace zinnia::reconciler {
namespace {

using google::protobuf::util::MessageDifferencer;

// Clears the fields that a tenant may change. Any other field is the operator's, also a new one.
proto::SliceSpec extract_operator_fields(proto::SliceSpec spec) {
  spec.clear_description();
  spec.clear_links();
  for (proto::AttachmentSpec& attachment : *spec.mutable_attachments()) {
    // The addresses only affect frames on the attachment's own segment.
    attachment.clear_addresses();
    attachment.clear_next_hops();
    attachment.clear_proxy_prefixes();
  }
  for (proto::VSwitchSpec& vswitch : *spec.mutable_vswitches()) {
    vswitch.clear_functions();
  }
  return spec;
}

int count_functions(const proto::SliceSpec& spec) {
  int count = 0;
  for (const proto::VSwitchSpec& vswitch : spec.vswitches()) {
    count += vswitch.functions_size();
  }
  return count;
}

// `spec` has the limits and the vswitches of `stored`.
absl::Status check_settings_memory(const proto::SliceSpec& spec, const proto::SliceSpec& stored) {
  bool moves_function = false;
  for (int index = 0; index < spec.vswitches_size(); ++index) {
    moves_function |=
        spec.vswitches(index).functions_size() > stored.vswitches(index).functions_size();
  }
  for (int index = 0; index < spec.vswitches_size(); ++index) {
    const FunctionSpecs& functions = spec.vswitches(index).functions();
    const FunctionSpecs& stored_functions = stored.vswitches(index).functions();
    for (const auto sum_bytes : {sum_compiled_bytes, sum_extra_log_bytes}) {
      const auto compute_excess_bytes = [&](const FunctionSpecs& version) {
        const uint64_t allowed_bytes =
            compute_allowed_settings_bytes(spec.limits(), version.size());
        return std::max(sum_bytes(version), allowed_bytes) - allowed_bytes;
      };
      // What is stored may stay above the limits, also after the removal of a function, unless
      // another vswitch gets that function's allowance.
      if (compute_excess_bytes(functions) > compute_excess_bytes(stored_functions) &&
          (moves_function || sum_bytes(functions) > sum_bytes(stored_functions))) {
        return absl::PermissionDeniedError(fmt::format(
            "vswitches[{}].functions: the {} need {} bytes more than limits.{} allows; only an "
            "operator may make this change",
            index, sum_bytes == sum_compiled_bytes ? "rules, routes and services" : "log_records",
            compute_excess_bytes(functions),
            spec.limits().memory_bytes() != 0 ? "memory_bytes" : "flows"));
      }
    }
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status hide_other_slices(const absl::Status& status, const std::string& slice_name) {
  constexpr std::string_view kPrefix = "attachment ";
  std::string message(status.message());
  for (size_t begin = 0; (begin = message.find(kPrefix, begin)) != std::string::npos;
       begin += kPrefix.size()) {
    const size_t name_begin = begin + kPrefix.size();
    const size_t end = std::min(message.find_first_of(" ,;:", name_begin), message.size());
    const std::string name = message.substr(name_begin, end - name_begin);
    if (name.find('/') != std::string::npos && !name.starts_with(slice_name + "/")) {
      message.replace(begin, end - begin, "an attachment of another slice");
    }
  }
  return {status.code(), message};
}

absl::Status check_tenant_access(const ClusterState& state, const std::string& slice_name) {
  proto::SliceRecord absent;
  absent.mutable_spec()->set_name(slice_name);
  const proto::SliceRecord* stored = state.store.find_slice(slice_name);
  const proto::SliceRecord& slice = stored != nullptr ? *stored : absent;
  // After an operator's `apply`, any other slice of the name is an earlier one.
  if (!has_all_endpoints(state.store, slice.id()) && is_slice_recreated(state, slice)) {
    return absl::FailedPreconditionError(fmt::format(
        "the store was rebuilt or restored, and lacks the running slice {}; an operator "
        "must apply it again",
        slice_name));
  }
  return !has_reported_attachment(state, slice) && needs_address_grant(state, slice)
             ? absl::UnavailableError(
                   fmt::format("the store was rebuilt or restored, and no gateway has confirmed "
                               "slice {}; if none does, an operator must apply it again",
                               slice_name))
             : absl::OkStatus();
}

absl::Status check_tenant_change(const ClusterState& state, const proto::SliceSpec& spec) {
  const proto::SliceRecord* slice = state.store.find_slice(spec.name());
  if (slice == nullptr) {
    return absl::PermissionDeniedError(
        fmt::format("only an operator may create slice {}", spec.name()));
  }
  // An outdated record may grant an address that has since gone to another tenant.
  if (absl::Status status = check_slice_confirmed(state, *slice); !status.ok()) {
    // That message may name a vswitch of the record.
    const absl::Status access = check_tenant_access(state, spec.name());
    return access.ok() ? status : absl::Status(status.code(), access.message());
  }
  if (needs_address_grant(state, *slice)) {
    return absl::FailedPreconditionError(
        fmt::format("the store was rebuilt or restored, and the addresses of slice {} are not "
                    "confirmed; an operator must apply it again",
                    spec.name()));
  }
  if (absl::Status status = check_gateways_recorded(state.store, *slice); !status.ok()) {
    return status;
  }
  const proto::SliceSpec granted = extract_operator_fields(slice->spec());
  const proto::SliceSpec requested = extract_operator_fields(spec);
  const google::protobuf::Descriptor& descriptor = *proto::SliceSpec::descriptor();
  for (int index = 0; index < descriptor.field_count(); ++index) {
    const google::protobuf::FieldDescriptor* field = descriptor.field(index);
    if (!MessageDifferencer().CompareWithFields(granted, requested, {field}, {field})) {
      return absl::PermissionDeniedError(fmt::format(
          "{}: only an operator may make this change; a tenant may change the description, links, "
          "functions, and the addresses, next_hops and proxy_prefixes of attachments",
          field->name()));
    }
  }
  // The links decide which resources a contract reserves, and how many times.
  if (const auto* links = descriptor.FindFieldByNumber(proto::SliceSpec::kLinksFieldNumber);
      has_contract(spec) &&
      !MessageDifferencer().CompareWithFields(slice->spec(), spec, {links}, {links})) {
    return absl::PermissionDeniedError(
        "links: only an operator may change the links of a slice with a contract");
  }
  // The limits apply to each function.
  if (count_functions(spec) > count_functions(slice->spec())) {
    return absl::PermissionDeniedError(
        fmt::format("vswitches: only an operator may raise the number of functions above {}",
                    count_functions(slice->spec())));
  }
  // Each link has its own queues. One per endpoint suffices for any tree or ring.
  const int max_link_count =
      std::max(slice->spec().links_size(), spec.attachments_size() + spec.vswitches_size());
  if (spec.links_size() > max_link_count) {
    return absl::PermissionDeniedError(fmt::format(
        "links: only an operator may raise the number of links above {}", max_link_count));
  }
  return check_settings_memory(spec, slice->spec());
}

}  // namespace zinnia::reconciler
