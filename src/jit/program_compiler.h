#pragma once

#include <absl/status/statusor.h>

#include <map>
#include <memory>
#include <string>

#include "bpf/valid_code.h"

namespace zinnia::bpf {

// Compiles programs to machine code, and frees that. Both may map memory, so the packet thread does
// neither. No page is ever writable and executable at one address.
class ProgramCompiler {
 public:
  // Equal instructions share their result. The largest program takes several milliseconds.
  absl::StatusOr<std::shared_ptr<const MachineCode>> compile_code(const ValidCode& code);

  // Frees the results to which nothing else refers.
  void free_unused_code();

 private:
  struct Runtime;

  // Null until the first program. Each result keeps it alive.
  std::shared_ptr<Runtime> runtime_;
  // By the bytes of the instructions.
  std::map<std::string, std::shared_ptr<const MachineCode>> results_;
};

}  // namespace zinnia::bpf
