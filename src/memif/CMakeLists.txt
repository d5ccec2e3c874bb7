zinnia_add_library(memif zinnia_io)
