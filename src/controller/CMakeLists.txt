find_package(CLI11 REQUIRED)
find_package(PkgConfig REQUIRED)
pkg_check_modules(httplib REQUIRED IMPORTED_TARGET GLOBAL cpp-httplib)

zinnia_add_library(controller zinnia_config zinnia_reconciler zinnia_store zinnia_transport
                   absl::cleanup absl::flat_hash_map absl::flat_hash_set OpenSSL::Crypto
                   PkgConfig::httplib)
zinnia_add_program(zinnia-controller zinnia_controller CLI11::CLI11)
