zinnia_add_pytests(audit)
