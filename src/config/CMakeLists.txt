find_package(yaml-cpp REQUIRED)
find_package(nlohmann_json REQUIRED)
zinnia_add_library(config zinnia_base yaml-cpp nlohmann_json::nlohmann_json)
