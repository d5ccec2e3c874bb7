find_package(Boost 1.81 REQUIRED)
find_package(spdlog REQUIRED)
zinnia_add_library(transport zinnia_base Boost::headers spdlog::spdlog Threads::Threads)
