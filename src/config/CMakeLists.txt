find_package(yaml-cpp REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(Boost 1.81 REQUIRED)
# This macro changes the layout of google.protobuf.Struct, whose objects libprotobuf creates.
set_source_files_properties(json_message.cc PROPERTIES COMPILE_OPTIONS -U__SANITIZE_THREAD__)
zinnia_add_library(config zinnia_base Boost::headers yaml-cpp nlohmann_json::nlohmann_json)
