zinnia_add_library(test_paths)
target_include_directories(zinnia_test_paths PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_compile_definitions(zinnia_test_paths PRIVATE ZINNIA_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}"
                           ZINNIA_BUILD_DIRECTORY="${PROJECT_BINARY_DIR}")
