#pragma once

#include <absl/status/statusor.h>

#include <string>

#include "base/bytes.h"
#include "zinnia/program_module.pb.h"

namespace zinnia::bpf {

// Returns a valid module with the XDP function `function_name` of an object file, and the
// functions, maps and constants that it uses. An empty name selects the only XDP function. `file`
// may be any bytes.
absl::StatusOr<proto::ProgramModule> link_object(Bytes file, const std::string& function_name);

}  // namespace zinnia::bpf
