#pragma once

#include <filesystem>
#include <iostream>

#include "lab/proc_files.h"
#include "lab/process.h"
#include "paths/paths.h"

namespace zinnia::lab {

// Prints the end of each log below `directory`.
inline void print_logs(const std::filesystem::path& directory) {
  const std::filesystem::path output_path = directory / "printed-logs";
  Process::start_process({.arguments = {get_source_path("tests/print_logs.sh"), directory},
                          .output_path = output_path})
      .value()
      ->wait_for_exit();
  std::cout << read_file_or_empty(output_path);
}

}  // namespace zinnia::lab
