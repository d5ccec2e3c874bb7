find_package(Boost 1.81 REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(spdlog REQUIRED)

zinnia_add_library(store zinnia_http nlohmann_json::nlohmann_json spdlog::spdlog
                   absl::random_random Threads::Threads)
