find_package(Boost 1.81 REQUIRED)
find_package(CLI11 REQUIRED)
set_source_files_properties(
  cluster.cc PROPERTIES COMPILE_DEFINITIONS
  ZINNIA_FAKETIME_LIBRARY="/usr/lib/${CMAKE_LIBRARY_ARCHITECTURE}/faketime/libfaketimeMT.so.1")
zinnia_add_library(lab zinnia_api_client zinnia_bpf_linker zinnia_spec zinnia_traffic zinnia_transport
                   absl::flat_hash_map absl::flat_hash_set Boost::headers fmt::fmt Threads::Threads)
zinnia_add_program(zinnia-lab zinnia_lab CLI11::CLI11)
