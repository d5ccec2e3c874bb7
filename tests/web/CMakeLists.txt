zinnia_add_pytests(web)
