# With sanitizers, the hundreds of runs of each sweep would take minutes.
if(ZINNIA_SANITIZERS)
  set_source_files_properties(step_fault_test.cc PROPERTIES HEADER_FILE_ONLY ON)
endif()
zinnia_add_test(simulation unit zinnia_simulation)
