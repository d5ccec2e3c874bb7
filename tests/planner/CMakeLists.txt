find_package(PkgConfig REQUIRED)
pkg_check_modules(cbc REQUIRED IMPORTED_TARGET cbc)
zinnia_add_test(planner unit zinnia_planner PkgConfig::cbc)
