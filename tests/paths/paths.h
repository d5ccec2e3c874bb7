// Absolute paths into the checkout and the build directory. Only paths.cc is compiled with them, so
// clones share all other entries of the compiler cache.
#pragma once

#include <string>

namespace zinnia {

std::string get_source_path(const std::string& relative_path);
std::string get_build_path(const std::string& relative_path);
std::string get_program_path(const std::string& program_name);

}  // namespace zinnia
