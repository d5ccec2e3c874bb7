#pragma once

#include <string>
#include <vector>

#include "cli/console.h"

namespace zinnia::cli {

enum ExitCode {
  kExitSuccess = 0,
  kExitFailure = 1,
  kExitInvalidInput = 2,
  kExitNotFound = 3,
  kExitRefused = 4,
  kExitUnavailable = 5,
  kExitTimeout = 6,
  kExitDifferences = 7,
};

// Runs `zinnia` with `arguments`, which exclude the program's name.
ExitCode run_program(std::vector<std::string> arguments, const std::string& version,
                     Console& console);

}  // namespace zinnia::cli
