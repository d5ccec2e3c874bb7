zinnia_add_library(traffic zinnia_base Threads::Threads)
