#include "function/program/program_sharding.h"

#include <fmt/format.h>

#include "function/program/loaded_program.h"
#include "shard/steering.h"

namespace zinnia {
namespace {

bool is_summable(const bpf::Layout::Field& field) {
  return field.format() == bpf::Layout::Field::FORMAT_UNSIGNED ||
         field.format() == bpf::Layout::Field::FORMAT_SIGNED;
}

}  // namespace

std::optional<proto::Steering> make_program_steering(const proto::ProgramSpec& spec) {
  proto::Steering steering;
  steering.set_modulus(kMaxBucketCount);
  switch (spec.shard_key()) {
    case proto::ProgramSpec::SHARD_KEY_ADDRESS_PAIR:
      return steering;
    case proto::ProgramSpec::SHARD_KEY_INSIDE_ADDRESS:
      steering.set_key(proto::Steering::KEY_INSIDE_ADDRESS);
      return steering;
    case proto::ProgramSpec::SHARD_KEY_OUTSIDE_ADDRESS:
      steering.set_key(proto::Steering::KEY_OUTSIDE_ADDRESS);
      return steering;
    default:
      return std::nullopt;
  }
}

std::optional<FunctionError> check_program_sharding(const FunctionSpecs& functions, int index,
                                                    const proto::Steering& steering) {
  const proto::ProgramSpec& spec = functions[index].program();
  const std::optional<proto::Steering> required = make_program_steering(spec);
  if (!required) {
    return FunctionError{"program", "a program in a sharded vswitch needs a `shard_key`"};
  }
  if (functions.size() > 1) {
    return FunctionError{"program",
                         "a program may rewrite the addresses that select a shard, so it must be "
                         "the only function of a sharded vswitch"};
  }
  if (required->SerializeAsString() != steering.SerializeAsString()) {
    return FunctionError{"program.shard_key",
                         "the vswitch has the buckets of a former NAT; apply the change without "
                         "`sharding` after a merge, and then add `sharding` again"};
  }
  LoadedProgram program;
  load_program(spec, program);
  for (const ProgramTableSettings& table : program.tables) {
    const bpf::TableDeclaration& declaration = table.declaration;
    if (bpf::is_array(declaration) && !table.constant_table &&
        (declaration.kind() != bpf::TableDeclaration::KIND_COUNTERS ||
         !std::ranges::all_of(declaration.value().fields(), is_summable))) {
      return FunctionError{
          "program",
          fmt::format("shards cannot share the array {}; give it `entries`, or make it a per-CPU "
                      "array of integers, which a merge adds",
                      declaration.name())};
    }
  }
  return std::nullopt;
}

}  // namespace zinnia
