zinnia_add_library(traffic zinnia_base zinnia_memif Threads::Threads)
