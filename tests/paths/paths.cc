#include "paths/paths.h"

namespace zinnia {

std::string get_source_path(const std::string& relative_path) {
  return ZINNIA_SOURCE_DIRECTORY "/" + relative_path;
}

std::string get_build_path(const std::string& relative_path) {
  return ZINNIA_BUILD_DIRECTORY "/" + relative_path;
}

std::string get_program_path(const std::string& program_name) {
  return get_build_path("bin/" + program_name);
}

}  // namespace zinnia
