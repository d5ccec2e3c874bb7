find_package(PkgConfig REQUIRED)
pkg_check_modules(httplib REQUIRED IMPORTED_TARGET GLOBAL cpp-httplib)
zinnia_add_library(api_client zinnia_config zinnia_tls PkgConfig::httplib)
