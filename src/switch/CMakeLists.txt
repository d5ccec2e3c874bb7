find_package(CLI11 REQUIRED)
find_package(PkgConfig REQUIRED)
pkg_check_modules(nl_route REQUIRED IMPORTED_TARGET GLOBAL libnl-route-3.0)
zinnia_add_library(switch zinnia_node zinnia_spec zinnia_transport absl::flat_hash_map
                   absl::random_random PkgConfig::nl_route)
zinnia_add_program(zinnia-switch zinnia_switch CLI11::CLI11)
zinnia_define_version(switch_daemon.cc)
