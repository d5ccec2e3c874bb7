find_package(CLI11 REQUIRED)
zinnia_add_library(lab zinnia_api_client zinnia_spec zinnia_traffic absl::flat_hash_map
                   absl::flat_hash_set fmt::fmt Threads::Threads)
zinnia_add_program(zinnia-lab zinnia_lab CLI11::CLI11)
