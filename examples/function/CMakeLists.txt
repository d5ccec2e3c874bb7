# This directory is not on the include path.
file(GLOB sources CONFIGURE_DEPENDS *.cc)
set_source_files_properties(${sources} PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
zinnia_add_test(example_function unit zinnia_function)
