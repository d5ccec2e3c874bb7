#pragma once

#include <span>
#include <string>
#include <variant>
#include <vector>

#include "bpf/instruction.h"
#include "bpf/sandbox.h"

namespace zinnia::bpf {

struct CodeError {
  // Of the instruction.
  size_t index;
  std::string message;
};

// Instructions whose encodings, jump targets and calls are valid. That implies nothing about their
// addresses or their termination, which are checked while they run.
class ValidCode {
 public:
  // Takes linear time.
  static std::variant<ValidCode, CodeError> validate_instructions(
      std::vector<Instruction> instructions);

  std::span<const Instruction> get_instructions() const { return instructions_; }
  // The cost of the basic block that starts at `index`, or zero if none does.
  uint32_t get_block_cost(size_t index) const { return block_costs_[index]; }
  // The offset in Sandbox::stack that the frame register stands for at `index`. No function is
  // recursive, so each has a fixed frame above those of its callers.
  int32_t get_frame_end(size_t index) const { return (frame_indexes_[index] + 1) * kFrameSize; }
  uint32_t get_frame_address(size_t index) const {
    return get_region_address(kStackRegion) + get_frame_end(index);
  }
  uint32_t get_frame_count() const { return frame_count_; }

 private:
  friend class CodeValidator;

  ValidCode() = default;

  std::vector<Instruction> instructions_;
  std::vector<uint32_t> block_costs_;
  std::vector<uint8_t> frame_indexes_;
  uint32_t frame_count_ = 1;
};

}  // namespace zinnia::bpf
