# linux/ip.h conflicts with netinet/ip.h.
set_source_files_properties(underlay/interface_address.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
find_package(PkgConfig REQUIRED)
pkg_check_modules(nl_route REQUIRED IMPORTED_TARGET GLOBAL libnl-route-3.0)
zinnia_add_library(gateway_port zinnia_io zinnia_memif zinnia_node zinnia_spec zinnia_transport
                   absl::flat_hash_map absl::random_random PkgConfig::nl_route)
