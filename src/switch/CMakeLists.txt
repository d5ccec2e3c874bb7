find_package(CLI11 REQUIRED)
zinnia_define_version(switch_daemon.cc)
zinnia_add_library(switch zinnia_gateway_port zinnia_jit)
zinnia_add_program(zinnia-switch zinnia_switch CLI11::CLI11)
