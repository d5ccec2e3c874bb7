file(GLOB schemas CONFIGURE_DEPENDS zinnia/*.proto)
add_library(zinnia_proto STATIC)
target_link_libraries(zinnia_proto PUBLIC protobuf::libprotobuf)
target_include_directories(zinnia_proto SYSTEM PUBLIC ${CMAKE_CURRENT_BINARY_DIR})
foreach(schema IN LISTS schemas)
  cmake_path(GET schema STEM stem)
  set(output ${CMAKE_CURRENT_BINARY_DIR}/zinnia/${stem}.pb)
  add_custom_command(
    OUTPUT ${output}.cc ${output}.h
    COMMAND protobuf::protoc -I ${CMAKE_CURRENT_SOURCE_DIR} --cpp_out ${CMAKE_CURRENT_BINARY_DIR} ${schema}
    DEPENDS ${schemas})
  target_sources(zinnia_proto PRIVATE ${output}.cc)
endforeach()
