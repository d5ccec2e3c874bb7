# Installation, and the Debian package: `cpack --config build/CPackConfig.cmake`.
include(GNUInstallDirs)
set(data_directory ${CMAKE_INSTALL_DATADIR}/zinnia)

add_custom_command(
  OUTPUT zinnia.bash slice.schema.json
  COMMAND zinnia completion > zinnia.bash
  COMMAND zinnia schema > slice.schema.json
  DEPENDS zinnia)
add_custom_target(generated_files ALL DEPENDS zinnia.bash slice.schema.json)
add_dependencies(programs generated_files)

install(TARGETS zinnia zinnia-controller zinnia-lab zinnia-switch)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/zinnia.bash RENAME zinnia
        DESTINATION ${CMAKE_INSTALL_DATADIR}/bash-completion/completions)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/slice.schema.json DESTINATION ${data_directory})
install(DIRECTORY systemd/ DESTINATION lib/systemd/system)
install(FILES sysusers.conf RENAME zinnia.conf DESTINATION lib/sysusers.d)
install(DIRECTORY config ../scenarios DESTINATION ${data_directory})
install(DIRECTORY prometheus DESTINATION ${data_directory} OPTIONAL)
install(DIRECTORY ../examples DESTINATION ${data_directory} FILES_MATCHING PATTERN *.yaml
        REGEX "programs/.*\\.[ch]$")
install(FILES ../src/bpf_linker/include/zinnia.h TYPE INCLUDE)
install(FILES ../README.md TYPE DOC)
install(DIRECTORY ../docs TYPE DOC)
install(CODE "set(SOURCE_DIRECTORY [[${PROJECT_SOURCE_DIR}]])
              set(DOC_DIRECTORY \${CMAKE_INSTALL_PREFIX}/${CMAKE_INSTALL_DOCDIR})")
install(SCRIPT install_linked_files.cmake)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_DIRECTORY ${PROJECT_BINARY_DIR})
set(CPACK_PACKAGE_CONTACT "Zinnia maintainers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "sliced transport fabric with lossless live moves")
set(CPACK_PACKAGE_DESCRIPTION
    "Switch, controller, command line and lab of a fabric whose stateful network\nfunctions move between switches under load.")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "etcd-server, procps, systemd | systemd-standalone-sysusers")
# `zinnia` compiles a program's C source with these.
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS "clang-19, libbpf-dev")
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${CMAKE_CURRENT_SOURCE_DIR}/debian/postinst)
include(CPack)
