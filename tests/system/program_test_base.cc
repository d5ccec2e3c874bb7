#include "system/program_test_base.h"

#include <fstream>
#include <iostream>

#include "lab/proc_files.h"
#include "lab/temporary_directory.h"
#include "paths/paths.h"
#include "system/failure_logs.h"

namespace zinnia::lab {

void ProgramTest::SetUp() {
  const auto path = create_log_directory();
  ASSERT_OK(path);
  directory = *path;
  // A developer's own settings must not direct a test at another cluster.
  unsetenv("ZINNIA_ENDPOINTS");
  unsetenv("ZINNIA_CONFIG");
  unsetenv("ZINNIA_TLS_DIRECTORY");
  environment = {"XDG_CONFIG_HOME=" + directory.string(), "TMPDIR=" + directory.string()};
}

void ProgramTest::TearDown() {
  if (HasFailure()) {
    print_logs(directory);
    std::cout << "Logs are kept in " << directory.string() << "\n";
  } else {
    std::filesystem::remove_all(directory);
  }
}

std::unique_ptr<Process> ProgramTest::start_program(std::vector<std::string> arguments) {
  ++program_count_;
  arguments[0] = get_program_path(arguments[0]);
  return Process::start_process({.arguments = std::move(arguments),
                                 .environment = environment,
                                 .output_path = get_output_path(),
                                 .error_path = get_output_path().replace_extension("err")})
      .value();
}

ProgramResult ProgramTest::run_program(std::vector<std::string> arguments) {
  const int exit_code = start_program(std::move(arguments))->wait_for_exit();
  return {exit_code, read_file_or_empty(get_output_path()),
          read_file_or_empty(get_output_path().replace_extension("err"))};
}

std::filesystem::path ProgramTest::get_output_path() const {
  return directory / ("program-" + std::to_string(program_count_) + ".out");
}

std::string ProgramTest::write_file(const std::string& name, const std::string& contents) const {
  std::ofstream(directory / name) << contents;
  return directory / name;
}

}  // namespace zinnia::lab
