#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <string>

namespace zinnia::lab {

// CPU time of all threads of process `pid`, from /proc. Zero if there is no such process.
double read_cpu_seconds(pid_t pid);

// Whether process `pid` or one of its descendants holds the socket with this inode.
bool holds_socket(pid_t pid, uint32_t inode);

// Returns the contents of the file at `path`, or an empty string if it cannot be read.
std::string read_file_or_empty(const std::filesystem::path& path);

}  // namespace zinnia::lab
