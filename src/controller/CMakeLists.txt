find_package(CLI11 REQUIRED)
find_library(prometheus_core prometheus-cpp-core REQUIRED)

zinnia_define_version(controller.cc)
zinnia_add_library(controller zinnia_gateway_protocol zinnia_http zinnia_reconciler zinnia_store
                   absl::cleanup absl::flat_hash_map absl::flat_hash_set OpenSSL::Crypto
                   ${prometheus_core})
zinnia_add_program(zinnia-controller zinnia_controller CLI11::CLI11)

# Compiles the dashboard's files into the program, as string literals.
set(content_type.html text/html)
set(content_type.css text/css)
set(content_type.js text/javascript)
file(GLOB assets CONFIGURE_DEPENDS ../dashboard/*.html ../dashboard/*.css ../dashboard/*.js)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${assets})
foreach(asset IN LISTS assets)
  file(READ ${asset} text)
  cmake_path(GET asset EXTENSION extension)
  cmake_path(GET asset FILENAME name)
  string(REPLACE index.html "" name ${name})
  string(APPEND entries
         "{\"/${name}\", \"${content_type${extension}}; charset=utf-8\", R\"asset(${text})asset\"},\n")
endforeach()
file(CONFIGURE OUTPUT dashboard_assets.inc CONTENT "@entries@" @ONLY)
target_include_directories(zinnia_controller PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
