zinnia_add_test(shard unit zinnia_function)
