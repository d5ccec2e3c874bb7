# Installs each file or directory of the checkout that the manual links to, at its relative path
# beside the manual. Needs SOURCE_DIRECTORY and DOC_DIRECTORY.
file(GLOB_RECURSE pages ${SOURCE_DIRECTORY}/docs/*.md)
foreach(page IN LISTS pages ITEMS ${SOURCE_DIRECTORY}/README.md)
  cmake_path(GET page PARENT_PATH page_directory)
  file(READ ${page} text)
  # A list element must not contain an unmatched square bracket.
  string(REPLACE "](" "\nLINK " text "${text}")
  string(REGEX MATCHALL "\nLINK [A-Za-z0-9_./-]+[)#]" links "${text}")
  foreach(link IN LISTS links)
    string(REGEX REPLACE "^\nLINK |/?[)#]$" "" target "${link}")
    cmake_path(ABSOLUTE_PATH target BASE_DIRECTORY ${page_directory} NORMALIZE)
    cmake_path(RELATIVE_PATH target BASE_DIRECTORY ${SOURCE_DIRECTORY} OUTPUT_VARIABLE relative_path)
    cmake_path(GET relative_path PARENT_PATH relative_directory)
    if(NOT relative_path MATCHES "^docs(/|$)")
      file(INSTALL ${target} DESTINATION ${DOC_DIRECTORY}/${relative_directory} MESSAGE_NEVER
           PATTERN __pycache__ EXCLUDE)
    endif()
  endforeach()
endforeach()
