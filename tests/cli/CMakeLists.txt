zinnia_add_test(cli unit zinnia_cli)
