#pragma once

#include <string>
#include <vector>

#include "zinnia/slice.pb.h"

namespace zinnia::cli {

struct SpecChange {
  const google::protobuf::FieldDescriptor* field = nullptr;
  std::string path;
  // Empty for an added value.
  std::string old_value;
  // Empty for a removed value.
  std::string new_value;
};

// Matches attachments, vswitches, functions and services by name, and other list items by value.
std::vector<SpecChange> list_spec_changes(const proto::SliceSpec& old_spec,
                                          const proto::SliceSpec& new_spec);

}  // namespace zinnia::cli
