find_package(spdlog REQUIRED)
zinnia_add_library(tls zinnia_base OpenSSL::SSL spdlog::spdlog)
