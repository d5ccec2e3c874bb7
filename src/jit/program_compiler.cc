#include "jit/program_compiler.h"

#include <asmjit/core.h>
#include <fmt/core.h>

#include "jit/code_generator.h"

namespace zinnia::bpf {
namespace {

// A switch with usual programs maps one block, and never unmaps it.
constexpr uint32_t kCodeBlockSize = 1 << 20;

struct ErrorRecorder : asmjit::ErrorHandler {
  void handleError(asmjit::Error error, const char* /*message*/,
                   asmjit::BaseEmitter* /*origin*/) override {
    last_error = error;
  }

  asmjit::Error last_error = asmjit::kErrorOk;
};

}  // namespace

struct ProgramCompiler::Runtime {
  // With two mappings, adding code changes no protection, which would interrupt the packet thread.
  asmjit::JitAllocator::CreateParams parameters{
      .options = asmjit::JitAllocatorOptions::kUseDualMapping |
                 asmjit::JitAllocatorOptions::kFillUnusedMemory,
      .blockSize = kCodeBlockSize};
  asmjit::JitRuntime jit{&parameters};
};

absl::StatusOr<std::shared_ptr<const MachineCode>> ProgramCompiler::compile_code(
    const ValidCode& code) {
  std::string key(reinterpret_cast<const char*>(code.get_instructions().data()),
                  code.get_instructions().size_bytes());
  if (const auto result = results_.find(key); result != results_.end()) {
    return result->second;
  }
  if (runtime_ == nullptr) {
    runtime_ = std::make_shared<Runtime>();
  }
  ErrorRecorder recorder;
  asmjit::CodeHolder holder;
  holder.init(runtime_->jit.environment());
  holder.setErrorHandler(&recorder);
  generate_code(code, holder);
  MachineCode machine_code{};
  if (const asmjit::Error error = recorder.last_error != asmjit::kErrorOk
                                      ? recorder.last_error
                                      : runtime_->jit.add(&machine_code.entry_point, &holder)) {
    return absl::InternalError(
        fmt::format("cannot generate machine code: {}", asmjit::DebugUtils::errorAsString(error)));
  }
  return results_[std::move(key)] = {new MachineCode(machine_code),
                                     [runtime = runtime_](const MachineCode* released) {
                                       runtime->jit.release(released->entry_point);
                                       delete released;
                                     }};
}

void ProgramCompiler::free_unused_code() {
  std::erase_if(results_, [](const auto& entry) { return entry.second.use_count() == 1; });
}

}  // namespace zinnia::bpf
