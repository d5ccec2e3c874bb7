# One test, with its own cluster, per file. Debian's interpreter is the one that has Scapy.
file(GLOB test_files CONFIGURE_DEPENDS test_*.py)
foreach(test_file IN LISTS test_files)
  cmake_path(GET test_file STEM name)
  add_test(NAME packets.${name}
           COMMAND /usr/bin/python3 -B -m pytest -q -p no:cacheprovider ${test_file})
  set_tests_properties(packets.${name} PROPERTIES LABELS system TIMEOUT 900
                       ENVIRONMENT ZINNIA_BINARY_DIRECTORY=${PROJECT_BINARY_DIR}/bin)
endforeach()
