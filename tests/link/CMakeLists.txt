zinnia_add_test(link unit zinnia_link)
