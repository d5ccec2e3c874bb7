#include "bpf_linker/program_files.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstring>
#include <fstream>

#include "bpf/module.h"
#include "bpf_linker/linker.h"

namespace zinnia::bpf {
namespace {

constexpr size_t kMaxObjectBytes = 16 << 20;
constexpr std::string_view kZinniaHeader =
#include "zinnia_header.inc"
    ;

absl::StatusOr<std::string> read_bounded_file(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary);
  std::string bytes;
  for (std::array<char, 65536> buffer{}; file && bytes.size() <= kMaxObjectBytes;) {
    bytes.append(buffer.data(), file.read(buffer.data(), buffer.size()).gcount());
  }
  if (!file.eof()) {
    return absl::InvalidArgumentError(
        file ? fmt::format("{} exceeds the limit of {} bytes", path.string(), kMaxObjectBytes)
             : fmt::format("cannot read {}: {}", path.string(), std::strerror(errno)));
  }
  return bytes;
}

absl::Status run_clang(const std::filesystem::path& source, const std::string& output_directory) {
  const char* variable = std::getenv("ZINNIA_CLANG");
  // <linux/types.h> includes a header of the host's architecture.
  std::vector<std::string> arguments = {variable != nullptr ? variable : "clang-19",
                                        "-target",
                                        "bpfel",
                                        "-mcpu=v3",
                                        "-O2",
                                        "-g",
                                        "-Wall",
                                        "-isystem/usr/include/x86_64-linux-gnu",
                                        "-isystem" + output_directory,
                                        "-o" + output_directory + "/program.o",
                                        "-c",
                                        std::filesystem::path(".") / source};
  std::vector<char*> pointers(arguments.size() + 1);
  std::ranges::transform(arguments, pointers.begin(), [](auto& text) { return text.data(); });
  pid_t process_id = 0;
  if (const int error =
          posix_spawnp(&process_id, pointers[0], nullptr, nullptr, pointers.data(), environ)) {
    return absl::FailedPreconditionError(
        fmt::format("cannot run {}: {}; install it and libbpf-dev, or set ZINNIA_CLANG",
                    arguments[0], std::strerror(error)));
  }
  int status = 0;
  return TEMP_FAILURE_RETRY(waitpid(process_id, &status, 0)) == process_id && status == 0
             ? absl::OkStatus()
             : absl::InvalidArgumentError(
                   fmt::format("{} could not compile {}", arguments[0], source.string()));
}

}  // namespace

absl::StatusOr<std::string> read_object_file(const std::filesystem::path& path) {
  if (absl::StatusOr<std::string> bytes = read_bounded_file(path);
      !bytes.ok() || path.extension() != ".c") {
    return bytes;
  }
  std::error_code error;
  std::string directory = std::filesystem::temp_directory_path(error) / "zinnia-XXXXXX";
  if (mkdtemp(directory.data()) == nullptr) {
    return absl::InternalError(
        fmt::format("cannot create {}: {}", directory, std::strerror(errno)));
  }
  const absl::Cleanup remove_directory = [&] { std::filesystem::remove_all(directory, error); };
  std::ofstream(directory + "/zinnia.h") << kZinniaHeader;
  if (absl::Status status = run_clang(path, directory); !status.ok()) {
    return status;
  }
  return read_bounded_file(directory + "/program.o");
}

absl::StatusOr<proto::ProgramModule> build_module(const std::filesystem::path& path,
                                                  const std::string& function_name) {
  const absl::StatusOr<std::string> file = read_object_file(path);
  return file.ok() ? link_object(view_string(*file), function_name) : file.status();
}

absl::Status embed_modules(const std::filesystem::path& directory, proto::SliceSpec& slice) {
  for (int vswitch_index = 0; vswitch_index < slice.vswitches_size(); ++vswitch_index) {
    auto& functions = *slice.mutable_vswitches(vswitch_index)->mutable_functions();
    for (int index = 0; index < functions.size(); ++index) {
      if (functions[index].program().file().empty()) {
        continue;
      }
      proto::ProgramSpec& program = *functions[index].mutable_program();
      const absl::StatusOr<proto::ProgramModule> module =
          program.module().empty()
              ? build_module(directory / program.file(), program.function())
              : absl::InvalidArgumentError("\"file\" and \"module\" are mutually exclusive");
      if (!module.ok()) {
        return {module.status().code(),
                fmt::format("vswitches[{}].functions[{}].program.file: {}", vswitch_index, index,
                            std::string(module.status().message()))};
      }
      program.set_module(encode_module(*module));
      program.clear_file();
      program.clear_function();
    }
  }
  return absl::OkStatus();
}

}  // namespace zinnia::bpf
