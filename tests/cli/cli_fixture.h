#pragma once

#include <absl/strings/str_split.h>
#include <gmock/gmock.h>

#include <filesystem>
#include <fstream>
#include <sstream>

#include "api_client/mock_api_server.h"
#include "cli/program.h"
#include "paths/paths.h"

namespace zinnia::cli {

// Runs `zinnia` in this process against a mock controller, in a temporary working directory.
class CliTest : public testing::Test {
 protected:
  CliTest() {
    std::string pattern = testing::TempDir() + "zinnia-cli-XXXXXX";
    directory_ = mkdtemp(pattern.data());
    std::filesystem::current_path(directory_);
    std::filesystem::copy(get_source_path("examples/firewall.yaml"), directory_);
    std::filesystem::copy(get_source_path("examples/meter.yaml"), directory_);
  }
  ~CliTest() override {
    std::filesystem::current_path(original_directory_);
    std::filesystem::remove_all(directory_);
  }

  static void write_file(const std::string& path, const std::string& text) {
    std::ofstream(path) << text;
  }

  ExitCode run_cli(const std::string& command_line, bool is_terminal = false) {
    std::ostringstream output;
    std::ostringstream error_output;
    Console console(output, error_output, is_terminal);
    const ExitCode code =
        run_program(absl::StrSplit("--insecure --retry-timeout 0 --endpoints " +
                                       server_.get_endpoint() + " " + command_line,
                                   ' ', absl::SkipEmpty()),
                    "1.2.3", console);
    output_ = output.str();
    error_output_ = error_output.str();
    return code;
  }

  const std::filesystem::path original_directory_ = std::filesystem::current_path();
  std::filesystem::path directory_;
  MockApiServer server_;
  std::string output_;
  std::string error_output_;
};

}  // namespace zinnia::cli
