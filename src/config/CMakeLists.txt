find_package(yaml-cpp REQUIRED)
zinnia_add_library(config zinnia_base yaml-cpp)
