zinnia_add_test(config unit zinnia_config)
