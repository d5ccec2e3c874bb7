#include "lab/proc_files.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>
#include <unistd.h>

#include <fstream>
#include <sstream>
#include <vector>

namespace zinnia::lab {

double read_cpu_seconds(pid_t pid) {
  // proc(5): utime and stime are fields 14 and 15. The command name, field 2, may contain spaces.
  constexpr size_t kUserTimeIndex = 12;
  const std::string text = read_file_or_empty(absl::StrCat("/proc/", pid, "/stat"));
  const std::vector<std::string> fields = absl::StrSplit(text.substr(text.rfind(')') + 1), ' ');
  double user_ticks = 0;
  double system_ticks = 0;
  if (fields.size() <= kUserTimeIndex + 1 ||
      !absl::SimpleAtod(fields[kUserTimeIndex], &user_ticks) ||
      !absl::SimpleAtod(fields[kUserTimeIndex + 1], &system_ticks)) {
    return 0;
  }
  return (user_ticks + system_ticks) / static_cast<double>(sysconf(_SC_CLK_TCK));
}

bool holds_socket(pid_t pid, uint32_t inode) {
  // The process may end at any moment, so errors only end a listing.
  const auto list_directory = [pid](const char* name) {
    std::vector<std::filesystem::path> paths;
    std::error_code error;
    for (std::filesystem::directory_iterator entry(absl::StrCat("/proc/", pid, name), error);
         entry != std::filesystem::directory_iterator(); entry.increment(error)) {
      paths.push_back(entry->path());
    }
    return paths;
  };
  const std::string expected_target = absl::StrCat("socket:[", inode, "]");
  for (const std::filesystem::path& descriptor : list_directory("/fd")) {
    if (std::error_code error; read_symlink(descriptor, error) == expected_target) {
      return true;
    }
  }
  for (const std::filesystem::path& thread : list_directory("/task")) {
    std::istringstream children(read_file_or_empty(thread / "children"));
    for (pid_t child = 0; children >> child;) {
      if (holds_socket(child, inode)) {
        return true;
      }
    }
  }
  return false;
}

std::string read_file_or_empty(const std::filesystem::path& path) {
  std::ostringstream contents;
  contents << std::ifstream(path).rdbuf();
  return contents.str();
}

}  // namespace zinnia::lab
