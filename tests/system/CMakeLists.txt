find_package(Boost 1.81 REQUIRED)
zinnia_add_test(system system zinnia_lab Boost::headers)
add_dependencies(system_test zinnia zinnia-controller zinnia-lab zinnia-switch)
