#pragma once

#include <gtest/gtest.h>

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "lab/process.h"
#include "lab/status_macros.h"

namespace zinnia::lab {

inline absl::Status get_status(const absl::Status& status) { return status; }
template <typename T>
absl::Status get_status(const absl::StatusOr<T>& result) {
  return result.status();
}

#define ASSERT_OK(...) ASSERT_EQ(::zinnia::lab::get_status(__VA_ARGS__), absl::OkStatus())

struct ProgramResult {
  int exit_code = 0;
  std::string output;
  std::string error;
};

// Runs Zinnia's programs with a private directory as XDG_CONFIG_HOME and TMPDIR. The directory is
// kept, and named, if the test fails.
class ProgramTest : public ::testing::Test {
 protected:
  void SetUp() override;
  void TearDown() override;

  // `arguments` begin with the name of a program in the build's bin directory. Its standard output
  // goes to get_output_path().
  std::unique_ptr<Process> start_program(std::vector<std::string> arguments);
  ProgramResult run_program(std::vector<std::string> arguments);
  // Of the program that started last.
  std::filesystem::path get_output_path() const;
  std::string write_file(const std::string& name, const std::string& contents) const;

  std::filesystem::path directory;
  // Additional NAME=VALUE entries for the programs.
  std::vector<std::string> environment;

 private:
  int program_count_ = 0;
};

}  // namespace zinnia::lab
