zinnia_add_test(spec unit zinnia_spec zinnia_config)
