#include "function/validation.h"

#include <fmt/format.h>

#include <vector>

#include "function/common/settings.h"
#include "function/firewall/rule.h"
#include "function/load_balancer/load_balancer_settings.h"
#include "function/nat/nat_settings.h"
#include "function/policer/policer.h"
#include "function/program/loaded_program.h"
#include "function/router/router_settings.h"

namespace zinnia {
namespace {

// Checks every double field of `message` that is set as a timeout in seconds.
std::optional<FunctionError> validate_timeouts(const google::protobuf::Message& message,
                                               std::string_view path) {
  const google::protobuf::Descriptor* descriptor = message.GetDescriptor();
  for (int index = 0; index < descriptor->field_count(); ++index) {
    const google::protobuf::FieldDescriptor* field = descriptor->field(index);
    if (field->type() != google::protobuf::FieldDescriptor::TYPE_DOUBLE ||
        !message.GetReflection()->HasField(message, field)) {
      continue;
    }
    const double seconds = message.GetReflection()->GetDouble(message, field);
    if (!(seconds >= 0 && seconds <= kMaxTimeoutSeconds)) {
      return FunctionError{fmt::format("{}.{}", path, field->name()),
                           fmt::format("{} is {}, but must be from 0 to {} seconds", field->name(),
                                       seconds, kMaxTimeoutSeconds)};
    }
    // These two are delays. With an idle timeout of 0, no flow would last until its first reply.
    if (seconds == 0 && field->name() != "port_hold_s" && field->name() != "unsolicited_syn_s") {
      return FunctionError{
          fmt::format("{}.{}", path, field->name()),
          fmt::format("{} is 0, but an idle timeout must be positive; omit it for the default",
                      field->name())};
    }
  }
  return std::nullopt;
}

}  // namespace

std::optional<FunctionError> validate_function(const proto::FunctionSpec& spec) {
  switch (spec.kind_case()) {
    case proto::FunctionSpec::kFirewall: {
      const std::optional<FunctionError> error = parse_rules(spec.firewall(), nullptr);
      return error ? error : validate_timeouts(spec.firewall().timeouts(), "firewall.timeouts");
    }
    case proto::FunctionSpec::kMeter:
      return validate_timeouts(spec.meter(), "meter");
    case proto::FunctionSpec::kNat: {
      NatSettings settings;
      const auto error = validate_timeouts(spec.nat().timeouts(), "nat.timeouts");
      return error ? error : parse_nat_settings(spec.nat(), settings);
    }
    case proto::FunctionSpec::kPolicer:
      return validate_policer(spec.policer());
    case proto::FunctionSpec::kRouter:
      return validate_router(spec.router());
    case proto::FunctionSpec::kLoadBalancer: {
      std::vector<ServiceSettings> services;
      const std::optional<FunctionError> error = parse_services(spec.load_balancer(), services);
      return error ? error
                   : validate_timeouts(spec.load_balancer().timeouts(), "load_balancer.timeouts");
    }
    case proto::FunctionSpec::kProgram: {
      LoadedProgram program;
      return load_program(spec.program(), program);
    }
    case proto::FunctionSpec::KIND_NOT_SET:
      break;
  }
  return FunctionError{"",
                       "the function has no kind: expected firewall, meter, nat, policer, router, "
                       "load_balancer or program"};
}

}  // namespace zinnia
