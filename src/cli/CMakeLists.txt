find_package(CLI11 REQUIRED)
zinnia_add_library(cli zinnia_api_client zinnia_spec absl::time CLI11::CLI11)
zinnia_add_program(zinnia zinnia_cli)
